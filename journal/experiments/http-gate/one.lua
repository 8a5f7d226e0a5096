-- For wrk: one position in each request, from 20,000 devices a thread. Reads WAYPOST_KEY.
local n=0; local id=0
function setup(t) id=id+1; t:set("tid",id) end
wrk.method="POST"; wrk.headers["Authorization"]="Bearer "..(os.getenv("WAYPOST_KEY") or "x"); wrk.headers["Content-Type"]="application/json"
function request() n=n+1; local d=n%20000
 return wrk.format(nil,"/v1/positions",nil,string.format('{"device":"t%d-%d","seq":%d,"time":%d,"lat":52.%07d,"lon":21.0122334}',tid,d,1+math.floor(n/20000),os.time(),d*100)) end
