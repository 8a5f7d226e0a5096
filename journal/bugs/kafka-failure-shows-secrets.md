# A source's `failure` could show a piece of a password
- **Found by:** a reader of the code, a model.
- **How it showed:** An unquoted password with a space gave "Value not specified for key 'sesame'", in `sources list` and in the log.
- **Cause:** Kafka's messages quote settings, and the pieces of a JAAS line that they cannot parse.
- **Fix:** `KafkaSettings.describe` hides every `--config` value, and each word of a secret or unknown one.
- **Wrong guesses:** None.
- **Cost:** A word of the message that is also a word of a secret is hidden too.
- **Test:** `KafkaSourcesIT.aFailureShowsNoPartOfAPassword`, which fails without the fix.
