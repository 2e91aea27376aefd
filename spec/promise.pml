/*
 * Does a promise that a majority gave outlive old and empty disks?
 *
 * One fact stands for a log entry or a term, and the collector for the leader or candidate that
 * counts promises of it. With NUMBERS, the question is instead whether incarnation numbers rise.
 * consensus.md says what is left out, and why.
 */

#ifndef N
#define N 3
#endif
#ifndef STARTS
#define STARTS 3 /* over all replicas */
#endif
#define F (N / 2)
#ifndef BAD_DISKS
#define BAD_DISKS F
#endif
#ifndef ENOUGH
#define ENOUGH (F + 1)
#endif

#define BIT(i) (1 << (i))
#define HAS(set, i) ((set) >> (i) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4))
#define EACH(k) for (k : 0 .. N - 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Vector { byte by[N] };
typedef Tally {
  byte from;       /* who has replied */
  Vector replied;  /* and in which incarnation */
  Vector learned;  /* what the replies' crash vectors held */
  byte waiting;    /* who has been recovering, in one incarnation, since the first reply */
  bit doubt;       /* a reply was not trusted */
  bit fact         /* a reply held the fact */
};

#define COLLECTOR N
Tally tally[N + 1];  /* each replica's round, and the collector's promises */
Vector known[N];     /* on disk */
byte facts;          /* on disk; this and the next three are sets of replicas */
byte recovering, bad, vouched;
byte incarnation[N];
bit saved;
byte starts, touched;
#ifdef NUMBERS
byte used[N];        /* random bits keep a replica's numbers apart */
byte served[N];      /* its last operational incarnation */
#endif
hidden byte k, t, oldest;

/* A tally that would have to drop a reply is no better off than one that never got it. */
#define KEEPS(i, j, k) (k >= N || !HAS(tally[i].from, k) || known[j].by[k % N] <= tally[i].replied.by[k % N])
#ifdef NO_CRASH_VECTORS
#define MAY_COUNT(i, j) (!HAS(tally[i].from, j))
#else
#define MAY_COUNT(i, j) (!HAS(tally[i].from, j) && incarnation[j] >= tally[i].learned.by[j] && \
  KEEPS(i, j, 0) && KEEPS(i, j, 1) && KEEPS(i, j, 2) && KEEPS(i, j, 3) && KEEPS(i, j, 4))
#endif

inline count(i, j) {
  tally[i].from = tally[i].from | BIT(j);
  tally[i].replied.by[j] = incarnation[j];
  EACH(k) { tally[i].learned.by[k] = MAX(tally[i].learned.by[k], known[j].by[k]) }
}

inline clear(i) {
  EACH(k) { tally[i].replied.by[k] = 0; tally[i].learned.by[k] = 0 };
  tally[i].from = 0; tally[i].waiting = 0; tally[i].doubt = 0; tally[i].fact = 0
}

inline end_recovery(i) {
  EACH(k) { tally[k].waiting = tally[k].waiting & ~BIT(i) };
  vouched = vouched & ~BIT(i);
  clear(i)
}

/* Knowing an incarnation matters only while some tally holds a reply from an earlier one. */
inline tidy() {
#ifndef NUMBERS
  EACH(k) {
    oldest = incarnation[k];
    for (t : 0 .. N) {
      oldest = (HAS(tally[t].from, k) && tally[t].replied.by[k] < oldest -> tally[t].replied.by[k] : oldest)
    };
    for (t : 0 .. N) { tally[t].learned.by[k] = (tally[t].learned.by[k] > oldest -> tally[t].learned.by[k] : 0) };
    EACH(t) { known[t].by[k] = (known[t].by[k] > oldest -> known[t].by[k] : 0) }
  };
#endif
  /* No majority may be able to vote, or to answer a nonce, without what was saved. */
  assert(!saved || N - COUNT(recovering | facts) <= F)
}

inline start(i, number, marked) {
  starts++;
  touched = touched + (i == touched);
  incarnation[i] = number;
  known[i].by[i] = incarnation[i];
#ifdef NUMBERS
  used[i] = used[i] | BIT(number);
#endif
  recovering = recovering | BIT(i);
  end_recovery(i);
  vouched = vouched | marked << i;
  tidy()
}

inline lose_disk(i) {
  EACH(k) { known[i].by[k] = 0 };
  bad = bad | BIT(i);
  facts = facts & ~BIT(i)
}

#define TRUSTED(j) (!HAS(recovering, j) || HAS(vouched, j))
#ifdef ANY_RECOVERING_ANSWER
#define ADMITTED(i, j) true
#else
#define ADMITTED(i, j) (TRUSTED(j) || !tally[i].from || HAS(tally[i].waiting, j))
#endif
#ifdef KEEP_LOW_NUMBER
#define HIGH_ENOUGH(i, j) true
#else
#define HIGH_ENOUGH(i, j) (known[j].by[i] <= incarnation[i])
#endif

inline ask(i, j) {
  known[j].by[i] = MAX(known[j].by[i], incarnation[i]);
  tally[i].waiting = (tally[i].from -> tally[i].waiting : recovering) & ~BIT(i) & ~BIT(j);
  count(i, j);
  tally[i].doubt = tally[i].doubt || !TRUSTED(j);
  tally[i].fact = tally[i].fact || HAS(facts, j);
  tidy()
}

inline finish(i) {
#ifdef NUMBERS
  assert(incarnation[i] > served[i]);
  served[i] = incarnation[i];
#endif
  EACH(k) { known[i].by[k] = MAX(known[i].by[k], tally[i].learned.by[k]) };
  facts = facts | tally[i].fact << i;
  recovering = recovering & ~BIT(i);
  bad = bad & ~BIT(i);
  end_recovery(i);
  tidy()
}

inline promise(i) {
  facts = facts | BIT(i);
  count(COLLECTOR, i);
  if
  :: COUNT(tally[COLLECTOR].from) > F -> saved = 1; clear(COLLECTOR)
  :: else
  fi;
  tidy()
}

#define me _pid
/* Replicas that never restarted are alike, so they restart in order. */
#define MAY_START (starts < STARTS && me <= touched)
#define MAY_LOSE_DISK (COUNT(bad | BIT(me)) <= BAD_DISKS)
#define START_AS(number) \
  :: d_step { MAY_START && number <= STARTS && !HAS(used[me], number) && number > known[me].by[me] \
       -> start(me, number, 0) } \
  :: d_step { MAY_START && number <= STARTS && !HAS(used[me], number) && MAY_LOSE_DISK \
       -> lose_disk(me); start(me, number, 0) }
#define ASK(j) \
  :: d_step { HAS(recovering, me) && j != me && MAY_COUNT(me, j) && ADMITTED(me, j) && \
              HIGH_ENOUGH(me, j) -> ask(me, j) }
#ifdef VOUCH_FOR_BAD_DISKS
#define MAY_VOUCH true
#else
#define MAY_VOUCH (!HAS(bad, me))
#endif

#ifdef MARK_WHILE_RECOVERING
#define MARKED true
#else
#define MARKED TRUSTED(me)
#endif

active [N] proctype replica() {
end:
  do
#ifdef NUMBERS
  START_AS(1) START_AS(2) START_AS(3) START_AS(4)
#else
  :: d_step { MAY_START -> start(me, incarnation[me] + 1, 0) }
  :: d_step { MAY_START && MAY_LOSE_DISK -> lose_disk(me); start(me, incarnation[me] + 1, 0) }
#ifdef ROLLBACK_UNNOTICED
  :: d_step { MAY_START && MAY_LOSE_DISK && !HAS(recovering, me) -> starts++; lose_disk(me); tidy() }
#endif
#ifdef MARKERS
  /* The starts above find no marker that fits. This one follows a crash of a trusted replica. */
  :: d_step { MAY_START && MARKED -> start(me, incarnation[me] + 1, 1) }
#ifdef MARKER_IN_BACKUP
  :: d_step { MAY_START && MAY_LOSE_DISK -> lose_disk(me); start(me, incarnation[me] + 1, 1) }
#endif
#endif
  :: d_step { !saved && !HAS(recovering, me) && MAY_COUNT(COLLECTOR, me) -> promise(me) }
#endif
  ASK(0) ASK(1) ASK(2)
#if N == 5
  ASK(3) ASK(4)
#endif
#ifdef VOUCHING
  :: d_step { HAS(recovering, me) && MAY_VOUCH -> vouched = vouched | BIT(me) }
#endif
  :: d_step { HAS(recovering, me) && (COUNT(tally[me].from) == N - 1 ||
              !tally[me].doubt && COUNT(tally[me].from) + HAS(vouched, me) >= ENOUGH) -> finish(me) }
  od
}
