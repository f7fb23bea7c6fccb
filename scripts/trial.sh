#!/bin/bash
n=$(cat count 2>/dev/null || echo 0); echo $((n+1)) > count
export RUST_BACKTRACE=0 PATH=$PWD/target/tools:$PATH
case $n in
0|2) scripts/trial.py 100:floor,a0,c1,w750,y1,k1024,a0 200:floor,a0,y1,k1024,k512;;
1) BATCH=1 DIR=/dev/shm scripts/trial.py 200:floor,a0,x1,a0 500:floor,a0; BATCH=1 scripts/trial.py 100:floor,a0,k1024 150:a0,k1024 200:floor,a0,k1024; dd if=/dev/zero of=zeros bs=1M count=3000 oflag=direct conv=fsync 2>&1 | tail -1; rm zeros;;
3) export KNOBS=$PWD/knobs; echo 1500 0 500 0 0 0 256 0 0 0 > knobs
   (sleep 62; for k in "1500 0" "1500 1" "2200 0"; do set -- $k; echo $1 0 500 0 0 0 256 0 $2 0 > knobs; sleep 1; scripts/threads.py 30000 "$k"; done; echo 1500 0 500 0 0 0 256 0 0 0 > knobs) &
   make audit WORKLOAD=steady 2>&1 | grep -i 'cpu\|publish\|verdict' | tr -s ' ' | tail -c 900; wait;;
esac
