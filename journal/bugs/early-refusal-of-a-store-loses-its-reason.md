# A store's early refusal lost its reason

- **Found by:** a model that tested 0.6.0, with a mock.
- **How it showed:** An `AccessDenied` for 12 MiB became "Error writing request body to server".
- **Cause:** The store answered and hung up while the body was being written. The JDK's client then never reads the answer.
- **Fix:** After such a break, `ObjectUpload` begins an upload in parts, which takes the same rights and has no body. A refusal of that is reported. Otherwise it is aborted, and the first failure stands.
- **Wrong guesses:** An empty `PUT` with a wrong checksum would ask more exactly, but a store that ignores checksums would empty the object.
- **Cost:** One or two small requests after each broken upload.
- **Test:** `FailingStoreTest.soDoesOneThatIsRefusedBeforeItsBodyIsRead`.
