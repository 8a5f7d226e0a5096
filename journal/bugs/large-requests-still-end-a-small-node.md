# Open: large requests still end a node with a small heap

- **Found by:** a model that tested the fixes. Release 0.6.0 has it too.
- **Steps:** Start one node with `-Xmx512m -XX:ActiveProcessorCount=2`, far below the 3 GB that the manual advises. Create four operators with 48,000 devices each. For 70 s, each operator posts CSV of `device,seq,time,lat,lon` with the next ten positions of every device, 5 s apart, which is about 20 MB. It sends one request at a time, and sends a refused one again after a second.
- **How it showed:** The node ends with `OutOfMemoryError`, though the requests are legal and its devices are within their budget (88 of 102 MiB). The control has the same devices, with one position each in a request.
- **Cause, inferred:** `HeapPlan.passingBytes` is at least 256 MiB, half of this heap, and is granted whatever the live heap is. The marks of the live heap refuse positions only at the shard, after the body has been read and parsed, and they refuse other operators too.
- **Fix:** None yet.
- **Test:** None.
