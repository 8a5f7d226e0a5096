# At 30 or 40 s a position, a short call off a road was dropped as a glitch
- **Found by:** the tester of the rules, a model.
- **How it showed:** vans drove 200 m to a dead end and back, with one position inside the zone. 17 of 48 visits gave no alert, where release 0.2.0 missed none.
- **Cause:** turning round was priced as at one position in 5 s, and so as less likely than a glitch. The simulated fleet that the prices were fitted to seldom turns round.
- **Fix:** between steps of over 20 s, going back by over 50 m costs no more than any turn. 1 of the 48 is still missed.
- **Wrong guesses:** making every glitch dearer at those rates had to almost double its price to do as well. Excusing a way back of any length left Warsaw's buses one more flap.
- **Cost:** more glitches are believed. Of 10,000 simulated visits, 2.3 and 2.9 are wrong at 30 s where 2.2 and 2.0 were, and 8.0 at 60 s where 7.5 were. More brief passes are found at 40 and 60 s.
- **Test:** `ManoeuvreTest.aShortCallAtADeadEndIsNoGlitchAtThatRate`, which fails without the fix.
