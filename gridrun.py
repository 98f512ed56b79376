import subprocess as sp,json,time,os,sys,shutil,urllib.request as u,signal,collections,re
n=int(open('run.n').read())+1 if os.path.exists('run.n') else 1; open('run.n','w').write(str(n))
D=os.path.abspath('grid-data'); shutil.rmtree(D,ignore_errors=True); B='http://127.0.0.1:17000'
env=dict(os.environ,SURETY_JAVA_OPTS='-Xmx4g -XX:ActiveProcessorCount=2'); N=sp.DEVNULL
up=sp.Popen(f'./surety cluster up --nodes 5 --dir {D} --port 17000'.split(),env=env,stdout=N,stderr=N); mine=[up]
try:
  while not os.path.exists(D+'/cluster.json'): time.sleep(.5)
  nodes=json.load(open(D+'/cluster.json'))['nodes']
  for i,x in enumerate(nodes): sp.run(['taskset','-apc',f'{2*i}-{2*i+1}',str(x['pid'])],stdout=N)
  for m in('voltline','grid'): u.urlopen(B+'/v1/apply',open(f'examples/{m}.yaml','rb').read())
  t0=int(time.time())
  g=sp.Popen(f'taskset -c 16-23 ./surety generate --url {B} --grid --seconds 135 --seed {70+n}'.split(),stdout=sp.PIPE,stderr=N,text=True); mine.append(g)
  at=lambda s:time.sleep(max(0,t0+s-time.time()))
  cpu=lambda:[sum(map(int,open(f"/proc/{x['pid']}/stat").read().split()[13:15])) for x in nodes]
  J=os.path.dirname(os.readlink(f"/proc/{nodes[0]['pid']}/exe"))
  at(62); sp.run([J+'/jcmd',str(nodes[3]['pid']),'JFR.start','settings=profile','duration=25s',f'filename={D}/p.jfr'],stdout=N) if n==1 else 0
  at(70); a=cpu(); at(95); b=cpu()
  os.kill(nodes[n]['pid'],signal.SIGKILL); at(100)
  mine.append(sp.Popen(['taskset','-c',f'{2*n}-{2*n+1}']+nodes[n]['command'],env=env,stdout=N,stderr=N))
  out=g.communicate(timeout=80)[0]
  if n==1:
    s=sp.run([J+'/jfr','print','--events','jdk.ExecutionSample','--stack-depth','60',D+'/p.jfr'],text=True,capture_output=True).stdout.split('jdk.ExecutionSample')[1:]
    c=collections.Counter(f for e in s for f in set(re.findall(r'io\.surety[a-z.]*\.([A-Z][\w$]*\.[a-z]\w*)\(',e)))
    print(' '.join(f'{k}:{100*v//len(s)}' for k,v in c.most_common(75) if not re.match('Worker|HostLoop|Guards|TaskSteps|OperatorHost|Applier|PartLoop',k))[:1450])
  print(out.replace('\n',' '),'cores',[round((y-x)/2500,2) for x,y in zip(a,b)])
  for t in json.load(u.urlopen(B+'/v1/status'))['tasks']:
    k=t['name']
    if k[0]=='$' or k in('outliers_24h','fleet_24h','fleet_now'): continue
    d={}; bad=0; ex=0
    for l in u.urlopen(f"{B}/v1/tasks/{k}/results?from={t0+2}&until={min(t0+130,t['newest'])}&rows={'all' if k=='feeder_losses' else 'none'}",timeout=20):
      if l.strip():
        r=json.loads(l); d[r['window_end']-t0]=int((r['decided_at']-r['window_end']-5)*1000); ex+=r['quality']['level']!='exact'
        bad+=sum(abs(x-(m-x)*(.25 if int(f[7:])%50==7 else .03))>.003 for f,m,x in r.get('rows',[]))
    w=lambda a,b:sorted(v for e,v in d.items() if a<=e<b) or [-1]
    print(k,len(d),'cold',w(0,60)[-1],'med',w(65,90)[len(w(65,90))//2],'max',w(65,90)[-1],'fault',w(90,999)[-1],'bad',bad+ex)
finally:
  for p in mine: p.terminate()
  for p in mine: p.wait()
