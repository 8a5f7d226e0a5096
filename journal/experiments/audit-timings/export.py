import sys; sys.path.insert(0,'.')
from audit.fleet import *
for seed in range(int(sys.argv[1]),int(sys.argv[2])):
  for kind in KINDS:
    f=Fleet('o',kind,seed,70,180,1_800_000_000_000)
    for n,(name,c) in enumerate(f.counters.items()):
        print(f"{seed}/{kind.name}/{n-9}/{c}",*(f"{t},{r.epoch},{-1 if r.seq==r.time_ms else r.seq},{r.time_ms},{r.lon_e7},{r.lat_e7}" for t,b in enumerate(f.batches[n%3]) for r in b if r.device==name))
