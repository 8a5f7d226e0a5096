package dev.waypost.model;

/// Each decision or format that has changed since version 4, with the version from which it holds.
/// Code asks [Rules#has], and never compares versions itself.
public enum Provision {
  /// A saved position names the rules that judged it, so that `replay` can use the same.
  ROWS_NAME_THEIR_RULES(Rules.V5),

  // The zone catalog, its compaction, and repairs.

  /// A compaction also renumbers what is remembered of retired devices.
  RETIRED_ARE_RENUMBERED(Rules.V5),

  /// Whether a straggler can be mended goes by the job zones of its own steps. Before, it could go
  /// by those of the last straggler that the engine had tried since it was restored.
  MENDING_MEETS_ITS_OWN_JOB_ZONES(Rules.V5),

  /// An exit stays tentative although a compaction drops the revision that it began under.
  TENTATIVE_EXITS_OUTLAST_REVISIONS(Rules.V5),

  // Reviews, recomputations and imports.

  /// A stretch that a review gives up is noted with its own start, and with the cause.
  UNJUDGED_STRETCHES_HAVE_CAUSES(Rules.V5),

  /// An alert that is timed within a recomputed period has its device reviewed.
  ALERTS_IN_RECOMPUTED_TIME_ARE_REVIEWED(Rules.V5),

  /// A retirement takes a device that does not keep our time to no date that it has yet to reach.
  RETIREMENT_KEEPS_A_RECORDINGS_DATE(Rules.V5),

  /// A retirement that waits for its turn meets the zones of when it was ordered.
  RETIREMENT_KEEPS_ITS_MOMENT(Rules.V6),

  /// A late position with no time starts a review too.
  LATE_POSITIONS_WITH_NO_TIME_ARE_REVIEWED(Rules.V5),

  /// A backlog is reviewed if a zone began and ended round its device within one of its silences.
  ZONES_WITHIN_UNSEEN_SILENCES_ARE_REVIEWED(Rules.V5),

  // Erasure.
  /// An erasure leaves a device all that lies outside its period, drops what is later decided about
  /// the period, and announces its visits a page at a time.
  EXACT_ERASURE(Rules.V5),

  // Order, clocks, silence and speeding.

  /// Held positions keep the order that their sender states, if that makes a track.
  STATED_ORDER_IS_KEPT(Rules.V5),
  /// A step of a live device's clock adds no more to its stays than our own clock saw pass.
  CLOCK_STEPS_ADD_NO_DWELL(Rules.V5),
  /// Sound positions do not bear out a few before them that go back in time and lie off the way.
  STRAYS_BEGIN_NO_EPOCH(Rules.V5),
  /// That a position is not saved does not show it to be new, if its track has been dropped.
  DROPPED_TRACKS_CLEAR_NO_POSITION(Rules.V5),
  /// Where only times show a gap, a position waits if its device sets off or sends in disorder.
  HIDDEN_GAPS_ARE_AWAITED(Rules.V5),
  /// A device that keeps pace with our clock is alive, however wrong or coarse its own is.
  ANY_STEADY_CLOCK_SHOWS_LIFE(Rules.V5),
  /// With no times, numbers that fill a gap are late, and a count that restarts at rest is new.
  COUNTS_WITHOUT_TIMES_ARE_TOLD_APART(Rules.V5),
  /// The time stands in for the `seq` of a device that has two counters at once.
  TWO_COUNTERS_ARE_IGNORED(Rules.V5),
  /// A speed is measured over several seconds, and its limit is rounded as it is.
  SPEED_IS_MEASURED_FAIRLY(Rules.V5),
  /// A place on the way ahead of a device is no old fix, whatever its hash.
  PLACES_AHEAD_ARE_NEW(Rules.V5),
  /// A late visit is not logged under an older revision than its pair has been pinned to.
  LATE_VISITS_HEED_PINS(Rules.V5),
  /// An edit's grace counts from when it was saved, which is all that an export says of it.
  GRACE_COUNTS_FROM_THE_EDIT(Rules.V5),
  /// While positions that await the proof of a restart keep coming, their device is not silent.
  UNPROVEN_POSITIONS_ARE_NO_SILENCE(Rules.V6),
  /// A clock that nothing contradicts orders a device's uploads, whatever their places suggest.
  SOUND_CLOCKS_ORDER_UPLOADS(Rules.V6),
  /// With no `seq`, a batch that shows our time is seldom the past of a clock in our future.
  OUR_TIME_FOLLOWS_A_FAST_CLOCK(Rules.V6),
  /// A jump that is on the beat of a batch is a glitch, and no position by another clock.
  JUMPS_IN_A_BATCH_ARE_GLITCHES(Rules.V6),
  /// A position that may be a copy proves no new count, and is not judged by itself.
  COPIES_PROVE_NO_COUNT(Rules.V6),
  /// The requests of a live device keep their order of arrival across a reboot or a clock's step.
  LIVE_REQUESTS_KEEP_THEIR_ORDER(Rules.V6),
  /// Positions that a later one overtakes within their wait keep their alerts, though no gap shows.
  OVERTAKEN_POSITIONS_ARE_HEARD(Rules.V6),

  /// The engine names each stretch that it guessed at or failed to judge, and a shard notes it.
  GUESSES_ARE_NAMED(Rules.V6),

  /// Where a counter restarts and a clock steps at once, our clock says how long the silence was.
  OUR_CLOCK_SHOWS_AN_OUTAGE_BEFORE_A_RESTART(Rules.V6),

  /// A run that goes on from a held one, by number and place, is not put before all that was heard.
  A_COUNT_THAT_GOES_ON_IS_NO_EARLIER_TRIP(Rules.V6),

  /// A position is not taken for wild if a run that is ahead goes on from it.
  A_STEP_BEFORE_A_RUN_IS_NOT_WILD(Rules.V6),

  /// A counter that wraps beside a wild time is not taken for two counters.
  A_WRAP_IS_NO_SECOND_COUNTER(Rules.V6),

  /// A position with a held run's number, and a time after its end, is not put within it.
  A_LATER_TIME_IS_NO_PART_OF_A_RUN(Rules.V6),

  /// A leap is no outage if live positions go on from it at once, even at another beat.
  A_LIVE_LEAP_NEED_ONLY_BEGIN_IN_TURN(Rules.V6),

  /// A silence presumes nothing for the sake of an alert that a late visit has already given.
  REHEARSALS_HEED_LATE_VISITS(Rules.V6),

  /// A counter that wraps on its beat leaves no hole in a late backlog, whatever the places.
  LATE_BACKLOG_IS_WHOLE_ACROSS_A_WRAP(Rules.V6),

  /// With no `seq`, a late backlog that has led up to the end of its hole takes no later row.
  LATE_BACKLOG_ENDS_WITH_ITS_HOLE(Rules.V6),

  /// With no `seq`, a row amid a backlog is no copy for equalling one of a later clock.
  A_BACKLOG_KEEPS_ITS_EQUAL_ROWS(Rules.V6),

  /// Hundreds of held runs whose order nothing bears out are not judged.
  GARBLED_RUNS_ARE_LEFT_OUT(Rules.V6),

  /// A few positions that are missing between two of a backlog are a small gap.
  LOSSES_ARE_SMALL_GAPS(Rules.V6),

  /// Positions that keep step with both sides of a hole are late, whatever else is held.
  STRAGGLERS_IN_STEP_NEED_NO_SEARCH(Rules.V6),

  /// A straggler that is mended can give a late visit only by an enter that the log lacks.
  ONLY_NEW_ENTERS_ARE_LATE_VISITS(Rules.V6),

  /// A wild time at the front is forgotten as soon as held positions show it up.
  A_WILD_FRONT_IS_FORGOTTEN_FIRST(Rules.V6),

  /// Retries from both sides of a counter's wrap are as shuffled as any others.
  RETRIES_GO_BACK_ACROSS_A_WRAP(Rules.V6),

  /// With no `seq`, places do not show a run to be new while a look-up can tell.
  LOOK_UPS_OUTRANK_PLACES(Rules.V6),

  /// With no `seq`, a step that late positions fill was no interval.
  FILLED_GAPS_ARE_NO_INTERVALS(Rules.V6),

  /// A position that keeps step up to a device's first is a straggler, and begins no new count.
  FIRST_POSITIONS_MAY_STRAGGLE(Rules.V6),

  /// While a counter and a clock keep step, positions are ordered with no search, and a small gap
  /// leaves only notes.
  POSITIONS_IN_STEP_GO_BY_NUMBER(Rules.V6),

  // The track filter, speeds, and edits during a silence.

  /// A device that stood, and reports with no position missing, meets the edits of its silence
  /// where it stood.
  SLEEPERS_MEET_EDITS_WHERE_THEY_STOOD(Rules.V6),
  /// The place where a device stands, or that it drives back to and keeps reporting, is no old fix.
  PLACES_THAT_STAY_ARE_NO_OLD_FIXES(Rules.V6),
  /// A coarse position whose stated error covers the place where its device stands is passed over.
  COARSE_FIXES_MOVE_NO_PARKED_DEVICE(Rules.V6),
  /// A jump at the first position after a sleep may be a glitch.
  FIRST_FIX_AFTER_SLEEP_MAY_BE_A_GLITCH(Rules.V6),
  /// With no `seq`, a step that is uneven but short is no unobserved time.
  UNEVEN_STEPS_ARE_OBSERVED(Rules.V6),
  /// A speed is measured from a place's first report, and a stated one yields to the track.
  THE_TRACK_BOUNDS_A_SPEED(Rules.V6),

  // Job zones, limits and sinks.

  /// A device keeps only the dates at which a job zone begins or ends for it, and a snapshot lists
  /// them by device. Before, it kept every later date of that zone.
  JOB_DATES_BY_DEVICE(Rules.V5),

  /// A position among very many of its device's job zones counts as work.
  JOB_ZONES_ARE_METERED(Rules.V5),

  /// A snapshot may have a device's ledger and outages as a block, which stays off the heap.
  LONG_PASTS_ARE_STOWED(Rules.V5),

  /// A late backlog that is whole is read at once, also while its operator's clock stands still.
  WHOLE_BACKLOG_IS_READ_AT_ONCE(Rules.V5),

  /// An alert carries the properties of the revisions that it names, if a compaction drops them
  /// first.
  ALERTS_CARRY_DROPPED_ZONES(Rules.V5),

  /// A `silent` names its zones' revisions that are in force, not those that its device last met.
  SILENCE_NAMES_PRESENT_REVISIONS(Rules.V5),

  /// The log names the operators whose positions are being refused, and none of their devices falls
  /// silent meanwhile.
  REFUSAL_IS_NO_SILENCE(Rules.V5),

  /// Equal state is saved as equal bytes, in a format with a number of its own, and every
  /// checkpoint takes all of them into the digest.
  STATE_HAS_ONE_FORM(Rules.V6),

  /// Waits run by the entries' stamps, less the time that saved rows say they stood.
  WAITS_FOLLOW_STAMPS(Rules.V6),

  /// Zones may have opening hours and locks, shards log groups' members, and sinks use all those.
  HOURS_GROUPS_AND_SHARED_SITES(Rules.V6),

  /// A shard notes what a recomputation left unjudged when it was applied.
  OMISSIONS_ARE_NOTED(Rules.V6),

  /// What a review gives up is noted by device and cause, as the engine's guesses are.
  REVIEWS_NAME_BY_DEVICE(Rules.V6),

  /// A piece of a large command is dropped if the one before it was.
  STRANDED_PIECES_ARE_DROPPED(Rules.V6),

  /// A dossier keeps states of the track filter, from which a review can go on.
  DOSSIERS_KEEP_FILTER_STATES(Rules.V6),

  /// A late position with no fix starts a review, since its gap is no longer unobserved.
  LATE_POSITIONS_WITH_NO_FIX_ARE_REVIEWED(Rules.V6),

  /// A device that was last heard while an edit was on its way is swept, however old its position.
  EDITS_REACH_WHAT_OVERTOOK_THEM(Rules.V6),

  /// A date reaches a silent device whose clock is slow when that clock shows it.
  DATES_ARE_SWEPT_BY_A_SLOW_CLOCK(Rules.V6),

  /// A straggler that changes none of the engine's visits is a latecomer to a dossier under review.
  MENDED_STRAGGLERS_ARE_LATECOMERS(Rules.V6),

  /// Twice as many positions may gather before they become a segment.
  ROUNDS_ARE_LONGER(Rules.V6),

  /// A segment of alerts has indexes by device, zone, episode and type of notice.
  ALERT_SEGMENTS_ARE_INDEXED(Rules.V6),

  /// A shard's engine is made of slices, and an entry's alerts come slice by slice.
  SLICES(Rules.V6),

  /// A late visit whose enter is only presumed is not also ended for being in a margin.
  LATE_VISITS_HAVE_A_SHOWN_END(Rules.V6),

  /// A late visit that ends in a zone's margin waits for as long as its device is still there.
  LATE_VISITS_END_WHEN_THE_DEVICE_HAS_LEFT(Rules.V6),

  /// After a presumed alert, the next small gap is retraced from its own start.
  PRESUMING_ENDS_A_RETRACE(Rules.V6),

  /// With no `seq`, a step that follows a gap is measured by the shortest of the last intervals.
  GAPS_IN_A_ROW_LEAVE_HOLES(Rules.V6),

  /// A late position with no `seq` that fits one hole does not lengthen the backlog of another, and
  /// a batch that just fills one is late at once.
  LATE_POSITIONS_KEEP_TO_THEIR_HOLES(Rules.V6),

  /// The held positions of a device that has shown no fault keep their stated order through jumps.
  PLACES_ALONE_CHANGE_NO_ORDER(Rules.V6),

  /// A held run that has passed over numbers takes them in, whatever its beat.
  HELD_RUNS_TAKE_WHAT_THEY_SKIPPED(Rules.V6),

  // Version 7 has one provision for each cause.

  /// A device's own numbers and times order it for as long as they do not contradict each other,
  /// however many of its positions are held or remembered.
  A_FAULT_NEEDS_A_CONTRADICTION(Rules.V7),

  /// A device that goes on past its gaps while we are behind holds its positions in a few runs.
  /// Those that a tick has room for cost their operator no work, and hold up no timer.
  HELD_POSITIONS_ARE_BOUNDED(Rules.V7),

  /// Every visit that a late backlog leaves open is ended once its device has left the zone, and
  /// one that the record already has is not listed again. One that an erasure leaves undecided is
  /// named.
  LATE_VISITS_ARE_DECIDED_ONCE(Rules.V7),

  /// The log tells an outage from a slow save, and every shard hears of refusals for a limit.
  OUR_DELAYS_CHANGE_NO_ALERT(Rules.V7),

  /// A row with no fix says nothing of its device's clock, and one that repeats the last fix puts
  /// off no edit or linger.
  ROWS_WITH_NO_NEWS_CHANGE_NOTHING(Rules.V7),

  /// An engine that was saved and loaded has the state of one that ran on, and no digest depends on
  /// a replica's files.
  THE_LOG_ALONE_DECIDES(Rules.V7),

  /// After the clocks are set back, stamps rise slowly, and a note says what time each stands for.
  WRONG_CLOCKS_LEAVE_NO_HARM(Rules.V7),

  /// Control tables that groups have made too long for one message are sent in pieces.
  GROUPS_MEET_EVERY_DUTY(Rules.V7),

  /// No revision of an operator's changes a time for which the zone is or was locked.
  LOCKS_KEEP_THEIR_TIME(Rules.V7),

  /// One possible glitch does not make a silent device known to be moving, so edits reach it.
  ONE_JUMP_PUTS_OFF_NO_EDIT(Rules.V7),

  /// An erasure takes a row with no `time` by the time of its entry, as well as by `received_at`.
  ERASURES_TAKE_ROWS_BY_BOTH_DATES(Rules.V7),

  /// The two halves of a large shard halve their slices slowly, and not at once.
  SLICES_REST_AFTER_A_SPLIT(Rules.V7),
  ;

  final Rules since;

  Provision(Rules since) {
    this.since = since;
  }
}
