#!/usr/bin/env python3
"""run.py TREE TAG PORT LIVE_FROM(s after the fill, or after start if flat) DUR [prof=cpu,alloc] -- bench args"""
import subprocess,sys,os,time,re,collections,glob,shutil
tree,tag,port,skip,dur,prof=sys.argv[1:7]; skip=float(skip); dur=float(dur); args=sys.argv[7:]
out=f'/tmp/out/{tag}'; shutil.rmtree(out,ignore_errors=True); os.makedirs(out+'/d')
log=open(out+'/bench.txt','w')
p=subprocess.Popen(['./surety','bench',*args,'--port',port,'--dir',out+'/d','--keep','--check-homes','100'],stdout=log,stderr=log)
def kids(pid):
    r=[]
    for f in glob.glob(f'/proc/{pid}/task/*/children'):
        try: r+=open(f).read().split()
        except OSError: pass
    return r
def snap(pids):
    s={}
    for pid in pids:
        for t in glob.glob(f'/proc/{pid}/task/*'):
            try:
                n=re.sub(r'[-#]?\d.*','',open(t+'/comm').read().strip().replace('surety-','').replace('C1','Cone').replace('C2','Ctwo').replace('G1','G')); a=open(t+'/schedstat').read().split(); s[t]=(n,int(a[0]),int(a[2]))
            except OSError: pass
    return s
def show(a,b,dt,label):
    c=collections.defaultdict(lambda:[0,0])
    for t,(n,ns,sw) in b.items():
        o=a.get(t,(n,0,0)); c[n][0]+=ns-o[1]; c[n][1]+=sw-o[2]
    print(tag,label,'mcores %.0f wakes %.0f |'%(sum(v[0] for v in c.values())/dt/1e6,sum(v[1] for v in c.values())/dt),' '.join('%s=%.0f/%.0f'%(n,v[0]/dt/1e6,v[1]/dt) for n,v in sorted(c.items(),key=lambda x:-x[1][0]) if v[0]/dt>4e5),flush=True)
def sleep(s):
    try: p.wait(s)
    except subprocess.TimeoutExpired: pass
while p.poll() is None and not re.search(os.environ.get('MARK','timing starts'),open(out+'/bench.txt').read()): time.sleep(.3)
sleep(skip); ns=[k for c in kids(p.pid) for k in [c]+kids(c) if b'--id' in open(f'/proc/{k}/cmdline','rb').read()]
a,ca,t=snap(ns),snap([p.pid]),time.time(); sleep(dur); dt=time.time()-t
show(a,snap(ns),dt,'nodes'); show(ca,snap([p.pid]),dt,'sender')
if prof!='-' and p.poll() is None:
    j=os.path.dirname(os.readlink(f'/proc/{p.pid}/exe'))+'/jcmd'
    def ap(f): [q.wait() for q in [subprocess.Popen([j,str(n),'JVMTI.agent_load','/tmp/tick/ap/linux-x64/libasyncProfiler.so','"'+f(n)+'"'],stdout=subprocess.DEVNULL,stderr=subprocess.DEVNULL) for n in ns+[p.pid]]]
    for e in prof.split(','):
        e,s=e.split(':')
        if e=='sys':
            subprocess.run(['timeout','-s','INT',s,'strace','-qfc','-o',out+'/sys.txt']+[x for n in ns for x in('-p',n)]); continue
        ap(lambda n:f'start,event={e},'+('interval=1ms' if e=='cpu' else 'alloc=64k')); sleep(float(s))
        ap(lambda n:f'stop,collapsed,ann,{"total," if e=="alloc" else ""}file={out}/{e}-{"sender" if n==p.pid else "n"+n}.txt')
open(out+"/pids","w").write(" ".join(ns)); p.wait()
for i,f in enumerate(glob.glob(out+'/d/**/*.log',recursive=True)): shutil.copy(f,f'{out}/node{i}.log')
shutil.rmtree(out+"/d",ignore_errors=True); print(tag,open(out+'/bench.txt').read().strip().split('\n')[-1])
