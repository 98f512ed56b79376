"""Where the time of a traced run's slow and late messages went."""
import sys, re, collections
for path in sys.argv[1:]:
    lines = open(path).read().splitlines()
    last = [l for l in lines if 'refused_on_time' in l][-1:] or lines[-1:]
    f = dict(re.findall(r'(\w+)=(\S+)', last[0]))
    print(path[-8:], *(f'{k}={f.get(k)}' for k in 'refused wrong ack_p50_ms ack_max_ms result_max_ms delayed server_cores'.split()), '' if 'refused' in f else last[0][:150])
    n = collections.Counter()
    for l in lines:
        if l.startswith('SECOND'): n.update({k: int(v) for k, v in re.findall(r' (\w)=(\d+)', l) if k in 'Sxwt'})
    slow = [l for l in lines if l.startswith(('SLOW', 'LATE'))]; spent = collections.Counter()
    for l in slow:
        steps = [(k[0], int(t)) for k, t in re.findall(r' (\w+)\+(-?\d+)', l)]; at = 0
        for k, t in steps: spent[k] += max(0, t - at); at = max(at, t)
    print(*(f'{k}={v}' for k, v in n.items()), '| mean ms before', *(f'{k}={v // len(slow)}' for k, v in spent.items()))
    slow.sort(key=lambda l: (l[0] == 'L', int(l.split('+')[-1])))
    for l in slow[-1:] + slow[-4:-3]: print(l[0], l[14:][:270])
