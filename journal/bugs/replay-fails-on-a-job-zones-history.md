# `replay` failed on a history with a job zone

- **Found by:** CI, before the change was released.
- **How it showed:** A zone with `edited_at` and `effective_until` gave an internal error.
- **Cause:** Such a zone is two revisions, and `EditHistory` listed one number for both. The second number had never been read until a compaction began to keep gaps in the numbers.
- **Fix:** Each revision gets its number, and a number that is carried over never goes back.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** The case `replay-of-shards-that-stood-in-turn` of `CasesTest`.
