import glob,os,re,sys
out,slow=sys.argv[1],sys.argv[2:]
keys='rc wall timed_s result_p50_ms result_p99_ms result_max_ms pause_max_ms kill_max_ms rejoin_max_ms ack_p99_ms ack_max_ms saved_per_s saved_per_cpu_s server_cores sender_cores resident_mb disk_mb not_exact delayed now_degraded now_delayed refused refused_on_time wrong'.split()
runs={}
for f in sorted(glob.glob(out+'/*.log')):
    name=os.path.basename(f)[:-4]; lines=[l for l in open(f,errors='replace').read().splitlines() if l.strip()]
    last=[l for l in lines if 'refused_on_time=' in l][-1:]
    r=runs[name]=dict(re.findall(r'(\w+)=(\S+)',' '.join(last)+' '+open(f[:-4]+'.rc').read()))
    if r['rc']!='0': print(name,'FAILED',lines[0][3:8] if lines else '',*[l[3:105] for l in lines[-3:]],sep='|')
    if name in slow: print(name,lines[0][3:8],*[l[3:13] for l in lines if 'live;' in l],*[l[3:90] for l in lines if 'slow' in l][:2],sep='|')
print('key',*runs)
for k in keys:
    if any(k in r for r in runs.values()): print(k.removesuffix('_ms'),*[r.get(k,'-') for r in runs.values()])
free=[list(map(int,l.split())) for l in open(out+'/free')]; cpu=open('/proc/cpuinfo').read()
print('disk',free[0][0],min(f[0] for f in free),'mem',min(f[1] for f in free),re.search('model name.*: (.*)',cpu)[1],'avx512' if 'avx512' in cpu else 'avx2','uid',os.getuid())
