"""Each second: the disk's traffic, and the longest that each kind of node thread waited for it. disk.py DIRECTORY_OF_NODES"""
import sys, time, glob, collections
def read(path):
    try: return open(path).read()
    except OSError: return ''
def disk(): return [int(x) for x in read('/sys/block/vda/stat').split()]
last, since = disk(), {}
while True:
    nodes = [p for p in glob.glob('/proc/[0-9]*') if sys.argv[1] in (c := read(p + '/cmdline')) and '\0node\0' in c]
    threads = {t: n.split('-')[1] for p in nodes for t in glob.glob(p + '/task/*') if (n := read(t + '/comm').strip()).startswith('surety-') and 'block' not in n}
    second, worst = int(time.time()), collections.defaultdict(lambda: (0, ''))
    while (now := time.time()) < second + 1:
        for t, name in threads.items():
            if ') D' in read(t + '/stat'):
                ran = read(t + '/schedstat') if name != 'log' else read(t + '/io')
                if since.get(t, (0, ''))[1] != ran: since[t] = now, ran
                worst[name] = max(worst[name], (int(1000 * (now - since.get(t, (now,))[0])), read(t + '/wchan')))
            else: since.pop(t, None)
        time.sleep(0.03)
    d = disk(); dirty = int(read('/proc/meminfo').split('Dirty:')[1].split()[0]) >> 10
    print(time.strftime('%T', time.gmtime(second)), f'n={len(nodes)} read={d[2]-last[2]>>11} write={d[6]-last[6]>>11} discard={d[13]-last[13]>>11} dirty={dirty}',
          *(f'{k}={v[0]}:{v[1]}' for k, v in worst.items() if v[0] >= 50), flush=True); last = d
