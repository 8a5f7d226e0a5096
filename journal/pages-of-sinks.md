# What a sink holds while its receiver fails

Subject: Requests, files and sinks. Status: current.

A lane, which is one sink in one shard, kept its page of up to 8,000 alerts through all its tries. 160 webhooks on 12 shards so took 4.6 GB, and killed a node of 3 GB at each start.
Only the option that was chosen was built. The others lost by reasoning.

| Option | Outcome |
|---|---|
| Charge pages to the budget for answers | Dead receivers would hold it for good, and other operators' queries would be refused |
| A budget of their own, with lanes waiting for it | Healthy sinks would wait behind dead ones |
| Start each lane with a small page, and double it | A receiver that fails during a catch-up still pins full pages |
| Hold a page only during a try, and size it by what is free | Chosen |

`PageRoom` has a tenth of the heap. A lane takes an eighth of what its operator could still get, so pages shrink evenly and one ordinary alert always fits. Lanes that are failing leave half of it alone.
After a failure a lane reads one request's worth, so a dead receiver costs little reading too.

A try may deliver most of a page before one request fails. To send those alerts again would be allowed, but a receiver that refuses one alert would then get the rest for ever.
So the lane keeps 8 bytes of each delivered id. Their places in the page would be smaller, but an erasure between two tries shifts those, and the wrong alerts would be skipped.
