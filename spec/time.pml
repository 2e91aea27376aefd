/*
 * Does a client ever take a time that is earlier than the truth?
 *
 * Group 0 is the replicas, and each other group one region's signers. A right replica stamps the true
 * time. A right signer stamps its own bound, which it got as a client does and carries on by its timer.
 * A wrong key stamps time 0. The mirror picks any stamps, and holds them back as long as it likes.
 *
 * With INSTALLS it asks instead: does a machine whose clocks have stood still release a file on a
 * beat that had expired when its install began? The mirror may be cut off or lie.
 */

#ifdef INSTALLS

#define END 6
#define LIFETIME 2

byte now, theirs; /* the date of the mirror's newest beat, which it got at once */
byte head, bound; /* the date of the machine's, and what it takes for the time */
byte began, beat, date; /* of the install; and what the answer on its way says */
bit installing, answered;
bit asked, on_its_way, is_own; /* a question, its answer, and whether this install has asked it */

active proctype world() {
end:
  do
  :: d_step { now < END -> now++; bound++ }
  :: d_step { now < END -> now++ } /* the machine is a snapshot, whatever it was doing */
  :: theirs = now
  :: d_step { !installing -> installing = 1; began = now; answered = 0; is_own = 0 }
  :: d_step { !asked && !on_its_way -> asked = 1; is_own = installing }
  :: d_step { asked -> asked = 0; on_its_way = 1; beat = theirs; date = now }
#ifdef UNSIGNED_DATE
  :: d_step { asked -> asked = 0; on_its_way = 1; beat = theirs; date = theirs }
#endif
  :: d_step { on_its_way -> on_its_way = 0;
       head = (beat > head -> beat : head);
#ifdef ANY_ANSWER
       is_own = 1; /* as a push would be */
#endif
#ifdef NO_DATE
       date = beat;
#endif
       answered = answered || (is_own && date < head + LIFETIME)
     }
#ifdef NO_QUESTION
  :: answered = 1
#endif
  :: d_step { installing && answered && bound < head + LIFETIME ->
       assert(began < head + LIFETIME); installing = 0 }
  :: installing = 0
  od
}

#else

#ifndef N
#define N 3 /* replicas, and signers in each region */
#endif
#define F (N / 2)
#define GROUPS 3
#define END 3 /* of time */
#ifndef ENOUGH
#define ENOUGH (F + 1)
#endif
#define NONE 255
#define MAX(a, b) ((a) > (b) -> (a) : (b))

byte now;
byte kept[GROUPS]; /* the bound that each region's right signers hold */
byte left[GROUPS], wrong[GROUPS]; /* keys that have not stamped this nonce yet: right, and wrong */
byte stamps[GROUPS], latest[GROUPS];
byte sent, asker; /* a region's signer, or 0 for the client */
bit asking;
hidden byte k;

#ifdef ANY_REGIONS_KEYS
#define TALLY(g) (g > 0)
#else
#define TALLY(g) g
#endif
#ifdef OWN_CLOCKS
#define FIRST_BOUND 0 /* a region's clocks may all be behind */
#else
#define FIRST_BOUND NONE
#endif
#ifdef COUNT_FROM_ARRIVAL
#define BOUND(g) latest[g]
#else
#define BOUND(g) (latest[g] + now - sent)
#endif
#define TIME_OF(g) (g == 0 -> now : kept[g])

#define STAMP(g, time) stamps[TALLY(g)]++; latest[TALLY(g)] = MAX(latest[TALLY(g)], time)

inline ask(who) {
  asking = 1; asker = who; sent = now;
  for (k : 0 .. GROUPS - 1) { left[k] = N - F; wrong[k] = F; stamps[k] = 0; latest[k] = 0 };
  skip
}

#define GROUP(g) \
  :: d_step { !asking -> ask(g) } \
  :: d_step { asking && left[g] && TIME_OF(g) != NONE -> left[g]--; STAMP(g, TIME_OF(g)) } \
  :: d_step { asking && wrong[g] -> wrong[g]--; STAMP(g, 0) } \
  :: d_step { asking && !asker && stamps[g] >= ENOUGH -> assert(BOUND(g) >= now); asking = 0 }

active proctype world() {
  now = 1;
  kept[1] = FIRST_BOUND; kept[2] = FIRST_BOUND;
end:
  do
  :: d_step { now < END -> now++;
#ifndef TIMER_STANDS_STILL
       for (k : 1 .. GROUPS - 1) { kept[k] = (kept[k] == NONE -> NONE : kept[k] + 1) }; skip
#endif
     }
  :: d_step { asking && asker && stamps[0] >= ENOUGH -> kept[asker] = BOUND(0); asking = 0 }
  :: asking = 0
  GROUP(0) GROUP(1) GROUP(2)
  od
}

#endif
