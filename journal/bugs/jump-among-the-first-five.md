# A jump among the first five positions splits a stay
- **Found by:** a small input, written by a model.
- **How it showed:** a parked trailer's fifth position jumped 280 m, and one stay became two.
- **Cause:** nothing was held until five positions had established a track.
- **Fix:** under rules V3 a jump within 20 s is held once two or more places have wandered as a receiver's do. Typed places are exempt.
- **Wrong guesses:** None.
- **Cost:** a tracker that drives off within its first five positions has that held for up to three more.
- **Test:** the case of this name in `CasesTest`, which fails without the fix.
