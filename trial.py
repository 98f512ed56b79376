#!/usr/bin/env python3
"""trial.py PORT PLUGS KEY GROUP AGGREGATE SECONDS: servers' cores, memory and the delay for one grouped task."""
import json, os, subprocess, sys, time, urllib.request, shutil
port, plugs, key, group, agg, seconds = sys.argv[1:]; seconds = int(seconds)
d = os.environ.get('TMPDIR', '/tmp') + '/trial' + port; url = 'http://127.0.0.1:' + port
quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
up = subprocess.Popen(['./surety', 'cluster', 'up', '--nodes', '3', '--dir', d, '--port', port], **quiet); gen = None
def call(path, body=None): return urllib.request.urlopen(url + path, body, 20).read()
try:
    for _ in range(300):
        if os.path.exists(d + '/cluster.json'): break
        time.sleep(.2)
    pids = [n['pid'] for n in json.load(open(d + '/cluster.json'))['nodes']]
    cpu = lambda: sum(sum(map(int, open(f'/proc/{p}/stat').read().split()[13:15])) for p in pids) / 100
    call('/v1/apply', json.dumps({'streams': {'readings': {'columns': {'ts': 'TIMESTAMP', 'home': 'BIGINT', 'plug': 'BIGINT', 'load': 'DECIMAL(9,3)'}, 'time': 'ts', 'key': key.split(','), 'lateness': '5s'}},
      'tasks': {'t': {'sql': f"SELECT {group}, {agg}(load) AS v, COUNT(*) AS n FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '20' SECOND) GROUP BY window_end, {group}", 'contract': {'ceiling': '6s'}}}}).encode())
    gen = subprocess.Popen(['./surety', 'generate', '--url', url, '--plugs', plugs], **quiet)
    time.sleep(seconds - 20); c = cpu(); first = int(time.time()) - 5; time.sleep(20); c = (cpu() - c) / 20
    mb = sum(int(open(f'/proc/{p}/statm').read().split()[1]) for p in pids) // 256
    t = json.loads(call('/v1/status'))['tasks'][0]; last = t['newest']
    rs = [json.loads(l) for l in call(f'/v1/tasks/t/results?from={last-19}&until={last}&rows=none').splitlines() if l]
    ms = sorted(round(1000 * (r['decided_at'] - r['window_end'] - 5)) for r in rs)
    print(f"{agg} by {group}: cores={c:.2f} resident_mb={mb} lag={t['lag_seconds']} delay_ms p50={ms[len(ms)//2]} max={ms[-1]}", end=' ', flush=True)
    rows = json.loads(call(f'/v1/tasks/t/results?from={last}&until={last}'))['rows']
    print(f"groups={len(rows)} counted={sum(r[2] for r in rows)} of {sum(r['slide_readings'] for r in rs)}")
except Exception as e: print(agg, 'by', group, 'failed:', e)
finally:
    for p in (gen, up):
        if p: p.terminate(); p.wait()
    shutil.rmtree(d)
