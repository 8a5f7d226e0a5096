# A clock that steps amid late positions

This is open. The developer, a model, found it with `TwinsTest`: a live trip's clock steps once, by 4 minutes to 2 hours, and a few stretches come late.
Of 300 such trips, 12 ended unlike their twins with nothing named as unjudged. `TwinsTest.alsoIfItStepsAmidThem` has five of them, and is marked as a known bug.

Of eight that were looked at, most have the step within a late stretch or at its end, or just after it. Seven of the 12 have no `seq`.
The live engine takes a step within a gap for time that passed, or takes the backlog for a restart, and the track alone does not always show the fault.

Trying `ReviewAcrossFaults` for every device whose clock was doubted cured only one such trip. Another 18 of the 300 are named as unjudged, and their visits stay as they were.
