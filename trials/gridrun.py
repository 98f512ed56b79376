"""gridrun.py HOME SEED SECONDS FAULTS [port]: the grid example beside Voltline's tasks, on five two-core nodes. FAULTS is like kill@95,pause@120"""
import subprocess as sp,json,time,os,sys,shutil,urllib.request as u,signal,threading
H,seed,T,faults=sys.argv[1],int(sys.argv[2]),int(sys.argv[3]),[f.split('@') for f in sys.argv[4].split(',') if '@' in f]
P=int(sys.argv[5]) if len(sys.argv)>5 else 17000
C=sorted(os.sched_getaffinity(0)); K=int(os.environ.get('CORES',2)); pair=lambda i:','.join(map(str,C[K*i:K*i+K]))
O=f'/tmp/graph/run{seed}-{P}'; D=O+'/data'; shutil.rmtree(O,ignore_errors=True); os.makedirs(O); B=f'http://127.0.0.1:{P}'
env=dict(os.environ,SURETY_JAVA_OPTS=f'-Xmx4g -XX:ActiveProcessorCount={K} '+os.environ.get('OPTS','')); N=sp.DEVNULL; S=H+'/surety'
up=sp.Popen(f'{S} cluster up --nodes 5 --dir {D} --port {P}'.split(),env=env,stdout=N,stderr=N); mine=[up]
try:
  while not os.path.exists(D+'/cluster.json'): time.sleep(.5)
  nodes=json.load(open(D+'/cluster.json'))['nodes']
  for i,x in enumerate(nodes): sp.run(['taskset','-apc',pair(i),str(x['pid'])],stdout=N)
  os.sched_setaffinity(0,C[5*K:])
  for _ in range(240):
    try: u.urlopen(B+'/v1/status'); break
    except OSError: time.sleep(.5)
  for m in os.environ.get('M','voltline,grid').split(','):
    y=open(m if '/' in m else f'{H}/examples/{m}.yaml').read()
    if 'HOUR' in os.environ: y=y.replace("INTERVAL '1' HOUR",f"INTERVAL '{os.environ['HOUR']}' MINUTE")
    u.urlopen(B+'/v1/apply',y.encode())
  t0=int(time.time())+4
  g=sp.Popen(f'{S} generate --url {B} {os.environ.get("G","--grid")} --start {t0} --seconds {T} --seed {seed}'.split(),stdout=sp.PIPE,stderr=N,text=True); mine.append(g)
  at=lambda s:time.sleep(max(0,t0+s-time.time()))
  def cpu():
    out=[]
    for x in nodes:
      a=b=0
      try:
        for t in os.listdir(f"/proc/{x['pid']}/task"):
          s=open(f"/proc/{x['pid']}/task/{t}/stat").read(); v=sum(map(int,s.rsplit(')',1)[1].split()[11:13])); a+=v; b+=v*('Compiler' in s)
      except OSError: pass
      out.append((a,b))
    return out
  def watch():
    at(0); a=cpu(); p=0
    for s in [s for s in(5,10,15,20,30,45) if s<T]+list(range(60,T,30)):
      at(s); b=cpu(); print(s,'cores(compiler)',' '.join(f'{(y[0]-x[0])/100/(s-p):.2f}({(y[1]-x[1])/100/(s-p):.2f})' for x,y in zip(a,b))); a=b; p=s
  threading.Thread(target=watch,daemon=True).start()
  J=os.path.dirname(os.readlink(f"/proc/{nodes[0]['pid']}/exe"))
  if 'JFR' in os.environ:
    for n,d,l in(('cold',1,22),('warm',int(os.environ['JFR']),25)):
      for i in (0,3): mine.append(sp.Popen([J+'/jcmd',str(nodes[i]['pid']),'JFR.start','settings=none','+jdk.ExecutionSample#enabled=true','+jdk.ExecutionSample#period=5ms',f'delay={d}s',f'duration={l}s',f'filename={O}/{n}{i}.jfr'],stdout=N))
  for k,(what,s) in enumerate(faults):
    n=(seed+k)%5; s=float(s); at(s)
    if what=='pause': os.kill(nodes[n]['pid'],signal.SIGSTOP); at(s+5); os.kill(nodes[n]['pid'],signal.SIGCONT)
    else:
      os.kill(nodes[n]['pid'],signal.SIGKILL); at(s+5)
      p=sp.Popen(['taskset','-c',pair(n)]+nodes[n]['command'],env=env,stdout=open(f'{O}/restart{k}.log','w'),stderr=sp.STDOUT); mine.append(p); nodes[n]['pid']=p.pid
  print(g.communicate(timeout=T+60)[0].replace('\n',' '))
  try: status=json.load(u.urlopen(B+'/v1/status'))
  except u.HTTPError as e: status=json.load(e)
  json.dump(status,open(O+'/status.json','w'))
  marks=[0,40]+[float(s)-6 for _,s in faults]+[9999]; print('median/worst ms from',marks[:-1])
  for t in status['tasks']:
    k=t['name']
    if k[0]=='$' or t['newest'] is None: continue
    d={}; ex=0
    for l in u.urlopen(f"{B}/v1/tasks/{k}/results?from={t0+1}&until={min(t0+T-6,t['newest'])}&rows=none",timeout=20):
      if l.strip():
        r=json.loads(l); d[r['window_end']-t0]=int((r['decided_at']-r['window_end']-5*(k!='fleet_now'))*1000); ex+=r['quality']['level']!='exact'
    w=lambda a,b:sorted(v for e,v in d.items() if a<=e<b) or [-1]
    print(f'{k:17}',len(d),'inexact',ex,*[f'{w(a,b)[len(w(a,b))//2]}/{w(a,b)[-1]}' for a,b in zip(marks,marks[1:])],'first',[d.get(i) for i in range(1,15)])
    json.dump(d,open(f'{O}/{k}.delays','w'))
  if 'CHECK' in os.environ:
    lib=H+('/dist' if os.path.exists(H+'/dist') else '/target/dist')+'/lib/*'
    sp.run([J+'/java','-cp',lib,os.path.dirname(os.path.abspath(__file__))+'/GridCheck.java',B,str(seed),str(t0),str(T-8)]+[str(int(float(s))-3) for _,s in faults])
finally:
  for p in mine: p.terminate()
  for p in mine: p.wait()
  sp.run(f'cd {D}; for f in $(find . -maxdepth 2 -name "*.log"); do cp $f ../$(echo $f | tr -d /.).txt; done',shell=True); shutil.rmtree(D,ignore_errors=True)
