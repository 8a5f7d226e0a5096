-- For wrk -t1 -c16700, one run per node, each with its own P: every connection posts once in 5 s.
local n=0; local p=os.getenv("P"); local C=16700
wrk.method="POST"; wrk.headers["Authorization"]="Bearer "..os.getenv("WAYPOST_KEY")
local d=0
function delay() d=d+1; if d<=C then return math.random(5000) end return 4940 end
function request() n=n+1
 return wrk.format(nil,"/v1/positions?operator=many",nil,string.format('{"device":"c%s-%d","time":%d,"lat":52.%07d,"lon":21.0122334}',p,n%C,os.time(),(n%C)*100)) end
