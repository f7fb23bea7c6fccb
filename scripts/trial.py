#!/usr/bin/env python3
"""trial.py RATE:VARIANT,VARIANT... ...: one cluster, a short run for each variant."""
import sys,os,subprocess as S,json,time,glob,shutil,collections,re,urllib.request,tempfile
E=os.environ; b=os.path.abspath(E.get('BIN','target/release/ledgerline')); d=tempfile.mkdtemp(dir=E.get('DIR'),prefix='disks'); E['KNOBS']=d+'.knobs'
sh=lambda c:S.run(c,shell=True,stdout=S.DEVNULL,stderr=S.DEVNULL)
def knobs(v):
    k=dict(b=1500,a=0,w=500,c=0,s=0,p=0,k=256,l=200,x=0,y=0,z=0); k.update(re.findall(r'([a-z])(\d+)',v)); open(d+'.k','w').write(' '.join(map(str,k.values()))); os.rename(d+'.k',d+'.knobs')
shape='--topics 96 --producers 96 --producer-sockets 96 --message-bytes 1024 --batch-ms 5 --max-pending 200000' if E.get('BATCH') else '--topics 3750 --producer-sockets 9675 --consumer-sockets 72 --keep-alive-ms 30000'
def snap():
    c=collections.Counter()
    for n,p in pids:
        c['B']+=int(open(f'/proc/{p}/io').read().split()[11])
        for t in glob.glob(f'/proc/{p}/task/*') if n=='storage' else []:
            try: c[open(t+'/comm').read().strip()]+=int(open(t+'/schedstat').read().split()[0]); c['n']+=int(open(t+'/schedstat').read().split()[2])
            except OSError: pass
    for u in urls: c['s']+=float(re.search(r'journal_syncs_total (\S+)',urllib.request.urlopen(u).read().decode())[1])
    return c
def load(tg,r,w,s):
    sh(f'taskset -c 8-31 {b} bench {tg} {shape} --rate {r} --threads {min(max(4,r//12000),20)} --json {d}/r.json --warmup {w} --duration {s} --patience 20 --quiet')
    R=json.load(open(d+'/r.json')); o=R['overall']; P=o['publish']
    return f"{'' if R['verified'] else '!'}{P['p50_ms']:.2f}/{P['p99_ms']:.1f} {o['servers']['total']['cpu_us_per_message']:.1f}"
pids=[]; knobs('')
try:
    sh(f'{b} cluster init --meta 3 --storage 5 --brokers 3 --threads 2 --base-port 9000 --dir {d}; taskset -c 0-7 {b} cluster up --dir {d}')
    pids=[(f.split('/')[-2].split('-')[0],int(open(f).read())) for f in glob.glob(d+'/*/pid')]; tg=f'--manifest {d}'
    urls=['http://'+re.search(r'^http = "(.*)"',open(f).read(),re.M)[1]+'/metrics' for f in glob.glob(d+'/storage*/*.toml')]
    load(tg,100000,1,4)
    for arg in sys.argv[1:]:
        r,vs=arg.split(':'); print(r+'k'); r=int(r)*1000
        for v in vs.split(','):
            if v=='floor':
                sh(f'cc -O2 -pthread -o {d}.floor tools/yardstick/floor.c || exit; cp {d}.floor /tmp/floor'); f=S.Popen(f'taskset -c 0-7 /tmp/floor -p 9900 -l 6 -d {d}'.split()); time.sleep(1)
                t=load(f'--url pulsar://127.0.0.1:9900 --server-pids {f.pid}',r,1,3); w=sum(int(open(x+'/schedstat').read().split()[0]) for x in glob.glob(f'/proc/{f.pid}/task/*') if 'write' in open(x+'/comm').read()); f.kill(); f.wait(); print(v,t,f'w{w/r/4e3:.1f}'); continue
            knobs(v); a=snap(); t=load(tg,r,1,3); z=snap(); z.subtract(a); n=r*4
            print(f"{v} {t} w{z['write']/n/1e3:.1f} f{z['flush']/n/1e3:.1f} B{z['B']/n/256:.1f} s{z['s']/4000:.1f} n{z['n']/4000:.0f}",flush=True)
finally:
    for _,p in pids: os.killpg(p,9)
    time.sleep(.3); shutil.rmtree(d,ignore_errors=True); os.remove(d+'.knobs')
