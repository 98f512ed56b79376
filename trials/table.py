import glob,os,re,sys
out,slow=sys.argv[1],sys.argv[2:]
keys='rc began wall timed_s result_p50_ms result_p99_ms result_max_ms pause_max_ms kill_max_ms rejoin_max_ms ack_p99_ms ack_max_ms saved_per_s saved_per_cpu_s server_cores sender_cores resident_mb disk_mb not_exact delayed now_degraded now_delayed refused refused_on_time wrong'.split()
watch=[w for w in map(str.split,open(out+'/watch')) if len(w)==4]
clock=lambda line:re.findall(r'\d\d:\d\d:\d\d',line) or ['']
runs={}
for f in sorted(glob.glob(out+'/*.log')):
    name=os.path.basename(f)[:-4]; lines=[l for l in open(f,errors='replace').read().splitlines() if l.strip()] or ['']
    last=[l for l in lines if 'refused_on_time=' in l]
    r=runs[name]=dict(re.findall(r'(\w+)=(\S+)',' '.join(last[-1:])+' '+open(f[:-4]+'.rc').read()))
    if r['rc']!='0': print(name,'FAILED',*[l[3:130] for l in [l for l in lines if 'WRONG' in l][:2] or lines[-2:]],sep='|')
    faults=[l for l in lines if re.search(r'fault \d+ of',l)]
    if name in slow and faults:
        first,end=clock(faults[0])[0],clock((last or faults[-1:])[0])[0]
        worst={}
        for l in lines:
            if 'slow:' in l: worst.setdefault(clock(l)[-1][3:],re.search(r'took (\d+)',l)[1])
        during=[w for w in watch if first<=w[0]<=end]
        print(name,clock(lines[0])[0][3:],'faults',first[3:],end[3:],'slow',*[f'{v}@{k}' for k,v in worst.items()][:3 if len(slow)>1 else 6],
              'force',*[f'{w[1]}@{w[0][3:]}' for w in sorted(during,key=lambda w:-int(w[1]))[:2 if len(slow)>1 else 5]],
              'steal',during and (int(during[-1][3])-int(during[0][3]))//100)
def show(k,v): return v if v=='-' else round(float(v)/1000) if k.startswith('saved') else round(float(v)) if k.endswith(('_ms','_s')) else v
print('key',*runs)
for k in keys:
    if any(k in r for r in runs.values()): print(k.removesuffix('_ms').removeprefix('result_'),*[show(k,r.get(k,'-')) for r in runs.values()])
cpu=open('/proc/cpuinfo').read()
print('free',min(int(w[2]) for w in watch),re.search('model name.*: (.*)',cpu)[1],'avx512' if 'avx512' in cpu else 'avx2','uid',os.getuid())
