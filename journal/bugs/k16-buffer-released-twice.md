# Connections that broke released a buffer twice, or never
- **Found by:** the developers of release 0.2.0, models, in a node's log during the audit.
- **How it showed:** Netty's `IllegalReferenceCountException`, on closing HTTP connections that were already closed.
- **Cause:** A write to a connection that had just been reset failed inside Netty's HTTP encoder. Vert.x then closed it with one more write through that encoder, which wrote the released answer again. Apart from that, Vert.x never releases what it has queued for a paused connection that closes.
- **Fix:** `BufferGuards`: a write to a closed channel fails before the encoder, and Vert.x gets bodies on the heap.
- **Wrong guesses:** Reading every retain and release of ours found nothing. Resetting thousands of pipelined connections under Netty's leak detector did.
- **Cost:** None known. MQTT now has a handler of its own in front of Vert.x, and needs no guard.
- **Test:** `BufferGuardsTest`.
