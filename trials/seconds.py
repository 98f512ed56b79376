"""Adds up the streets' lines of a traced run."""
import sys, collections
rows = collections.defaultdict(collections.Counter); notes = collections.defaultdict(str)
for line in open(sys.argv[1]):
    w = line.split()
    if line.startswith('SECOND'):
        for k, v in (x.split('=') for x in w[2:]):
            r = rows[w[1]]; r[k] = max(r[k], int(v)) if len(k) > 1 else r[k] + int(v)
    elif ' fault ' in line: notes[w[0]] = ' <- ' + w[5] + ' ' + w[6][-2]
for t in sorted(rows): print(t, ' '.join(f'{k}={v}' for k, v in rows[t].items()), notes[t])
