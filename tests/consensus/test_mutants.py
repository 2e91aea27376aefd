"""Takes each rule out of a copy of the source, and checks that its directed schedule then fails."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import keelmirror

HERE = Path(__file__).parent

# The rule: its file, the text that enforces it, what replaces that, and the test that notices.
MUTANTS = {
    "every start is recovering": (
        "recovery.py",
        "return trusted >= self._settings.majority or everyone",
        "return True",
        "test_a_replica_on_a_bad_disk_forms_no_majority",
    ),
    "a majority of others answers": (
        "recovery.py",
        "trusted = len(self._trusted_logs())",
        "trusted = bool(self._answers) + len(self._trusted_logs())",
        "test_a_replica_on_a_bad_disk_forms_no_majority",
    ),
    "recovering answers are marked": (
        "replica.py",
        "trusted = not self.recovery or self.recovery.vouched",
        "trusted = True",
        "test_two_bad_disks",
    ),
    "everyone's answers are enough": (
        "recovery.py",
        "majority or everyone",
        "majority",
        "test_two_bad_disks",
    ),
    "recovering answers share a moment": (
        "recovery.py",
        "if answer.trusted or state.vector[peer] == self._vector_at_start[peer]:",
        "if True:",
        "test_bad_disks_that_take_turns",
    ),
    "the nonce is fresh": (
        "recovery.py",
        "self._nonce = self._random.getrandbits(63)",
        "self._nonce = 0",
        "test_bad_disks_that_take_turns",
    ),
    "the best log is adopted": (
        "recovery.py",
        "self._settings.me), *logs])",
        "self._settings.me)])",
        "test_the_best_log_is_adopted",
    ),
    "the adopted log is synced": (
        "recovery.py",
        "state.synced and ",
        "",
        "test_the_best_log_is_adopted",
    ),
    "the source still has the best log": (
        "recovery.py",
        "if fetched.last < self._target and not is_start:",
        "if False:",
        "test_a_source_that_goes_back",
    ),
    "the highest term is adopted": (
        "replica.py",
        "if message.term > state.term:",
        "if message.term > state.term and not self.recovery:",
        "test_a_restarted_replica_does_not_vote_twice",
    ),
    "no vote in the adopted term": (
        "replica.py",
        "self._voted_in = self.state.term\n",
        "pass\n",
        "test_a_restarted_replica_does_not_vote_twice",
    ),
    "one vote a term": (
        "replica.py",
        "granted &= self._voted_in < term",
        "pass",
        "test_a_restarted_replica_does_not_vote_twice",
    ),
    "superseded votes are forgotten": (
        "replica.py",
        "campaign.votes.discard(peer)",
        "pass",
        "test_the_vote_of_a_replica",
    ),
    "superseded progress is forgotten": (
        "replica.py",
        "self._progress[peer] = _Progress(self.state.log.last.index)",
        "pass",
        "test_the_ack_of_a_replica",
    ),
    "superseded answers are forgotten": (
        "recovery.py",
        "self._answers.pop(peer, None)",
        "pass",
        "test_the_answer_of_a_replica",
    ),
    "superseded messages are dropped": (
        "replica.py",
        "if message.vector[peer] < state.vector[peer]:",
        "if False:",
        "test_the_ack_of_a_replica",
    ),
    "replies to an earlier start are dropped": (
        "replica.py",
        "if is_reply and ",
        "if False and ",
        "test_replies_to_an_earlier_start",
    ),
    "incarnations have random bits": (
        "recovery.py",
        " | random.getrandbits(_RANDOM_BITS)",
        "",
        "test_the_ack_of_a_replica",
    ),
    "a low incarnation is replaced": (
        "replica.py",
        "if vector[self._me] > known[self._me]:",
        "if False:",
        "test_an_empty_disk_gets_an_incarnation",
    ),
    "recovery waits for the catalog": (
        "recovery.py",
        " and not state.catalog_needed",
        "",
        "test_a_replica_does_not_vote_or_answer_before",
    ),
    "entries stay until the catalog is here": (
        "state.py",
        "if stretch.floor > self.catalog.index:",
        "if False:",
        "test_a_follower_keeps_its_entries",
    ),
    "answers tell what is committed": (
        "recovery.py",
        "for position in answer.committed:",
        "for position in []:",
        "test_the_only_catalog",
    ),
    "no signing while recovering": (
        "replica.py",
        "not self.recovery and entry.term",
        "entry.term",
        "test_a_recovering_replica_signs_nothing",
    ),
    "vouching takes a majority": (
        "recovery.py",
        "majority or everyone",
        "majority or everyone or self.vouched",
        "test_after_a_majority_outage",
    ),
    "no vouching for an empty disk": (
        "recovery.py",
        "if not self._state.log.last.index:",
        "if False:",
        "test_an_empty_disk_cannot_be_vouched_for",
    ),
    "a marker stands in for a person's word": (
        "recovery.py",
        "self.vouched = state.intact",
        "self.vouched = False",
        "test_a_majority_that_crashed_goes_on",
    ),
    "a marker names one state of the log": (
        "marker.py",
        "encode((header, last))",
        "encode(header)",
        "test_a_marker_does_not_pass_a_copy",
    ),
    "a marker drops the state before a save": (
        "marker.py",
        "((_fingerprint(save.header, save.last),), save.last)",
        "((*self.current, _fingerprint(save.header, save.last)), save.last)",
        "test_a_marker_does_not_pass_a_copy",
    ),
    "a marker covers a save in flight": (
        "marker.py",
        "(*self.current, *self.after(save).current)",
        "self.current",
        "test_a_crash_during_a_save",
    ),
    "a recovering disk is not marked": (
        "marker.py",
        "if not save.intact:",
        "if False:",
        "test_restarting_on_an_old_disk",
    ),
    "a marker does not cover a lost catalog": (
        "state.py",
        "current and not self.catalog_needed",
        "current",
        "test_a_marker_does_not_cover",
    ),
    "a marked start stays below the starts that it missed": (
        "recovery.py",
        "return known + 1",
        "return known + (2 << _RANDOM_BITS)",
        "test_a_marker_that_has_missed_a_start",
    ),
    "a missed start voids the marker": (
        "replica.py",
        "self.state.intact = False",
        "pass",
        "test_a_marker_that_has_missed_a_start",
    ),
    "a restore gives way to a majority that has its data": (
        "epochs.py",
        "if len(kept) >= self._settings.majority and",
        "if False and",
        "test_a_restore_does_not_displace",
    ),
    "a majority that lacks what the backup has does not have its data": (
        "epochs.py",
        " and max(kept) >= reached",
        "",
        "test_a_restore_displaces_a_majority",
    ),
    "a restore waits for every replica": (
        "epochs.py",
        "if vouched >= self._settings.majority else set()",
        "",
        "test_a_restore_waits_for_every_replica",
    ),
    "a new epoch waits for the merge of a survivor": (
        "epochs.py",
        "not (it.proposes or it.former)",
        "not it.proposes",
        "test_a_new_epoch_waits_for_a_survivor",
    ),
    "a survivor may stall for longer than an empty replica": (
        "epochs.py",
        "SILENT_WITH_DATA_MS if has_data else SILENT_MS",
        "SILENT_MS",
        "test_a_vouched_restore_waits",
    ),
    "an epoch begins only once": (
        "epochs.py",
        "newest in self._begun or ",
        "",
        "test_no_word_begins_an_epoch_again",
    ),
    "a member of another epoch has no say": (
        "replica.py",
        "if message.epoch != self._settings.epoch:",
        "if False:",
        "test_a_survivor_that_turns_up_later",
    ),
    "a trusted majority copies no other log": (
        "recovery.py",
        "if too_few := len(logs) < self._settings.majority:",
        "if (too_few := len(logs) < self._settings.majority) or True:",
        "test_a_trusted_majority_does_not_copy",
    ),
    "committed entries are never replaced": (
        "state.py",
        "if entry.index <= self.commit and",
        "if False and",
        "test_a_replica_stops_when",
    ),
    "no acknowledgement of a beat dated ahead": (
        "replica.py",
        "matched -= 1",
        "pass",
        "test_a_beat_dated_ahead and append",
    ),
    "the date is judged after recovery too": (
        "replica.py",
        "if matched > state.commit:",
        "if matched > state.commit and state.log.changed:",
        "test_a_beat_dated_ahead and recovery",
    ),
    "inherited entries are never signed": (
        "replica.py",
        " and entry.term == state.term\n",
        "\n",
        "test_a_beat_dated_ahead",
    ),
    "a leader that is ahead steps down": (
        "clocks.py",
        "earliest <= now.wall <= latest",
        "earliest <= now.wall",
        "test_a_leader_with_a_wrong_clock",
    ),
    "a leader that is behind steps down": (
        "clocks.py",
        "earliest <= now.wall <= latest",
        "now.wall <= latest",
        "test_a_leader_with_a_wrong_clock",
    ),
    "a wrong clock wins no election": (
        "replica.py",
        "if not won or not self.witnesses.support(now):",
        "if not won:",
        "test_a_leader_with_a_wrong_clock",
    ),
    "followers hear of a commit at once": (
        "replica.py",
        "self._broadcast(now)  # followers sign as soon as they know",
        "pass",
        "test_followers_can_sign",
    ),
    "one entry is in flight": (
        "replica.py",
        "if not self.ready or",
        "if not self._progress or",
        "test_an_uncommitted_index",
    ),
    "a proposal names the log it was planned on": (
        "replica.py",
        " or self.state.log.last != after",
        "",
        "test_a_payload_planned_on_an_older_log",
    ),
    "acknowledgements wait for the disk": (
        "replica.py",
        "state.promise(peer, Ack(",
        "state.send(peer, Ack(",
        "test_a_write_is_saved_only_once",
    ),
    "the leader waits for its own disk": (
        "replica.py",
        "state.promise(self._me, Ack(",
        "state.send(self._me, Ack(",
        "test_a_full_disk_confirms_nothing",
    ),
    "votes go to the better log": (
        "replica.py",
        " and canvass.last >= state.log.last",
        "",
        "test_a_replica_that_lacks_a_saved_write",
    ),
    "only the current term is committed by count": (
        "replica.py",
        " and state.log.position(agreed).term == state.term",
        "",
        "test_an_inherited_entry_is_not_committed",
    ),
    "catching up does not wait for each sync": (
        "replica.py",
        "if stretch.entries and matched < append.commit:",
        "if False:",
        "test_a_follower_with_a_slow_disk",
    ),
    "pre-vote": (
        "replica.py",
        "self._canvass(True, now)",
        "self._canvass(False, now)",
        "test_a_replica_that_is_cut_off",
    ),
    "no pre-vote against a live leader": (
        "replica.py",
        "granted &= not self._progress and now.steady >= self._loyal_until",
        "pass",
        "test_a_replica_that_is_cut_off",
    ),
    "a leader that lags resigns": (
        "replica.py",
        "now.steady - since > self._settings.lag_ms",
        "False",
        "test_a_leader_whose_disk_stalls",
    ),
    "no standing with a backlog": (
        "replica.py",
        " and state.applied >= state.commit",
        "",
        "test_a_replica_does_not_stand_before",
    ),
    "a slow save does not hold back heartbeats": (
        "replica.py",
        "if saving and not stretch.entries:",
        "if False:",
        "test_slow_syncs_on_the_followers",
    ),
    "a stalled follower falls silent": (
        "replica.py",
        " and now.steady - self._synced_at < self._stalled_ms()",
        "",
        "test_followers_whose_disks_have_stalled",
    ),
    "an election's timeout grows": (
        "replica.py",
        "1 << failures",
        "1",
        "test_an_election_outlasts_votes",
    ),
    "late votes count": (
        "replica.py",
        "ballot if trial else",
        "None if trial else",
        "test_a_vote_counts_however_long",
    ),
    "no pre-vote while a vote is saved": (
        "replica.py",
        "granted &= not self._is_saving_vote()",
        "pass",
        "test_a_vote_counts_however_long",
    ),
    "a slow disk is not a stalled one": (
        "replica.py",
        "3 * self._last_save_ms",
        "0",
        "test_a_vote_counts_however_long",
    ),
    "a recovery's timeout grows": (
        "recovery.py",
        "2 * self._backoff",
        "1",
        "test_a_recovery_outlasts_answers",
    ),
    "a gap in its timer is missed time": (
        "replica.py",
        "(is_behind or time.is_gap(now))",
        "is_behind",
        "test_a_replica_that_is_rolled_back",
    ),
    "peers' readings of its timer count": (
        "missed_time.py",
        "return _at_least(timer) > most",
        "return False",
        "test_peers_timers_tell_it",
    ),
    "its wall clock counts if a peer's agrees": (
        "missed_time.py",
        "if min(now.wall, message.wall_ms) - self._lead > most and not is_step:",
        "if False:",
        "test_its_wall_clock_tells_it",
    ),
    "no wall clock counts alone": (
        "missed_time.py",
        "min(now.wall, message.wall_ms)",
        "max(now.wall, message.wall_ms)",
        "test_stalls_slow_links",
    ),
    "a step of both wall clocks is no missed time": (
        "missed_time.py",
        " and not is_step:",
        ":",
        "test_clocks_that_are_all_put_right",
    ),
    "only a peer whose clock has agreed shows a step": (
        "missed_time.py",
        " and abs(message.wall_ms - now.wall) <= self._settings.allowance_ms:",
        ":",
        "test_a_step_of_a_clock_that_never_agreed",
    ),
    "a step counts once a majority has it": (
        "missed_time.py",
        "message.wall_ms, committed_ms)",
        "message.wall_ms)",
        "test_two_that_are_rolled_back_together",
    ),
    "quorum check": (
        "clocks.py",
        "if now.steady - reading.sent > self._settings.quorum_ms:",
        "if False:",
        "test_a_leader_that_hears_nobody",
    ),
}


@pytest.mark.parametrize("rule", MUTANTS)
def test_taking_out_a_rule_fails_its_test(rule, tmp_path):
    name, text, replacement, test = MUTANTS[rule]
    copy = shutil.copytree(Path(keelmirror.__file__).parent, tmp_path / "keelmirror")
    file = copy / "consensus" / name
    source = file.read_text()
    assert source.count(text) == 1
    file.write_text(source.replace(text, replacement))
    [suite] = [
        path for path in HERE.glob("test_*.py") if f"def {test.split()[0]}" in path.read_text()
    ]
    result = subprocess.run(
        [sys.executable, "-m", "pytest", "-xq", "--noconftest", "--tb=line", "-k", test, suite],
        env={**os.environ, "PYTHONPATH": str(tmp_path)},
        capture_output=True,
        text=True,
        timeout=300,
    )
    print(result.stdout)
    assert result.returncode == pytest.ExitCode.TESTS_FAILED
    assert not any(slip in result.stdout for slip in ("NameError", "TypeError", "AttributeError"))
