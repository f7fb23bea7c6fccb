#!/usr/bin/env python3
import glob,collections,time,sys
def snap():
    c=collections.Counter()
    for t in glob.glob('/proc/[0-9]*/task/*'):
        try:
            if open(t+'/../../comm').read().strip() not in('ledgerline','etcd'): continue
            k=open(t+'/comm').read().strip().split('-')[0]; s=open(t+'/schedstat').read().split(); c[k]+=int(s[0]); c[k,0]+=int(s[2])
        except OSError: pass
    return c
t=time.time(); a=snap(); time.sleep(6); t=time.time()-t; z=snap()-a
print(sys.argv[2],'; '.join(f"{k} {v/t/int(sys.argv[1])/1e3:.1f}us {z[k,0]/t:.0f}w" for k,v in z.most_common(6)),flush=True)
