# A clock that steps amid late positions

This is open. The developer, a model, found it with `TwinsTest`: a live trip's clock steps once, by 4 minutes to 2 hours, and a few stretches come late.
Of 300 such trips, 12 ended unlike their twins with nothing named as unjudged. `TwinsTest.alsoIfItStepsAmidThem` has five of them, and is marked as a known bug.
