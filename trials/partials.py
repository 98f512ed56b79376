"""partials.py PORT SEED homes|HOMES: a sum by group on three two-core nodes. `homes` joins a table in which one of 2,000 feeders has half the homes."""
import json,os,subprocess as sp,sys,time,urllib.request as u,shutil
port,seed,kind=sys.argv[1:]; T=int(os.environ.get('T',40)); d='/tmp/graph/trial'+port; B='http://127.0.0.1:'+port; Q=dict(stdout=sp.DEVNULL,stderr=sp.DEVNULL); C=(sorted(os.sched_getaffinity(0))*4)[:8]; join=kind=='homes'
mine=[sp.Popen(f'./surety cluster up --nodes 3 --dir {d} --port {port}'.split(),env=dict(os.environ,SURETY_JAVA_OPTS='-Xmx4g -XX:ActiveProcessorCount=2'),**Q)]
call=lambda p,b=None,h={}:u.urlopen(u.Request(B+p,b,h),timeout=20).read()
try:
  while not os.path.exists(d+'/cluster.json'): time.sleep(.2)
  pids=[n['pid'] for n in json.load(open(d+'/cluster.json'))['nodes']]
  for i,p in enumerate(pids): sp.run(['taskset','-apc',f'{C[2*i]},{C[2*i+1]}',str(p)],**Q)
  os.sched_setaffinity(0,C[6:])
  cpu=lambda:[sum(map(int,open(f'/proc/{p}/stat').read().split()[13:15]))/100 for p in pids]
  W="HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' SECOND) AS r"; g='feeder' if join else 'home'
  m={'streams':{'readings':{'columns':{'ts':'TIMESTAMP','home':'BIGINT','plug':'BIGINT','load':'DECIMAL(9,3)'},'time':'ts','key':['home','plug'] if join else ['plug','home'],'lateness':'5s'}},
    'tasks':{'t':{'sql':f"SELECT {g}, SUM(load) AS v, COUNT(*) AS n FROM {W} {'JOIN homes FOR SYSTEM_TIME AS OF r.ts USING (home)'*join} GROUP BY window_end, {g}",'contract':{'ceiling':'6s'}}}}
  if join: m['tables']={'homes':{'columns':{'since':'TIMESTAMP','home':'BIGINT','feeder':'VARCHAR'},'time':'since','key':['home'],'lateness':'5s'}}
  gen=f"./surety generate --seed {seed} --homes {60000 if join else kind}"
  trace=[l.split(',') for l in sp.check_output(f'{gen} --accelerated --seconds 2'.split(),text=True).splitlines()[1:]]
  group=(lambda h:f'feeder-{h%2*(h//2%2000)}') if join else (lambda h:h)
  call('/v1/apply',json.dumps(m).encode()); t0=int(time.time())+8
  if join: call('/v1/streams/homes/readings',('since,home,feeder\n'+''.join(f'{t0-1},{h},{group(h)}\n' for h in{int(r[1]) for r in trace})).encode(),{'Content-Type':'text/csv'})
  mine.append(sp.Popen(f'{gen} --url {B} --start {t0} --seconds {T}'.split(),**Q))
  want={}
  for r in trace: w=want.setdefault(group(int(r[1])),[0,0]); w[0]+=round(float(r[3])*1000); w[1]+=1
  time.sleep(t0+T-15-time.time()); a=cpu(); time.sleep(15); b=cpu()
  rs=[json.loads(l) for l in call(f'/v1/tasks/t/results?from={t0+T-20}&until={t0+T-6}&rows=none').splitlines() if l]
  ms=sorted(round(1000*(r['decided_at']-r['window_end']-5)) for r in rs)
  got={r[0]:[round(r[1]*1000),r[2]] for r in json.loads(call(f'/v1/tasks/t/results?from={t0+2}&until={t0+2}'))['rows']}
  print(kind,'cores',[round((y-x)/15,2) for x,y in zip(a,b)],'p50',ms[7],'max',ms[-1],'right',got==want or [(len(x),sum(v[1] for v in x.values()),sorted(x.items())[:2]) for x in(got,want)],{r['slide_readings'] for r in rs})
finally:
  for p in mine: p.terminate(); p.wait()
  shutil.rmtree(d)
