#!/usr/bin/env python3
"""judge.py RECORD [--plant]: checks the Go recorder's record. --plant doctors it in turn, and each check must then fail."""
import sys, collections as C
def ident(s): return tuple(map(int, s.split(':')))
def judge(rows, say=print):
    bad, n, topics, refusals, stall = C.Counter(), C.Counter(), C.defaultdict(list), C.Counter(), 0
    for r in rows: topics[r[2]].append(r)
    for t, rs in topics.items():
        def fault(kind, *what):
            bad[kind] += 1
            if bad[kind] <= 6: say('FAULT', kind, t, *what)
        by = C.defaultdict(list)
        for r in rs: by[r[1]].append(r)
        key = {r[3]: r[4] for r in by['send']}
        log = [(r[3], ident(r[4])) for r in by['log']]
        whole = bool(by['finished'])
        if not whole: fault('stuck', by['stuck'])
        at, place, nxt = {}, {}, C.Counter()
        for i, (l, m) in enumerate(log):
            if l not in key: fault('phantom', l); continue
            if i and m <= log[i-1][1]: fault('ids-rise', l, m)
            if l in at: fault('doubled', l, at[l], m); continue
            at[l], place[m] = m, i
            who, k = l.split('/')
            if int(k) != nxt[who]: fault('producer-order', l, nxt[who])
            nxt[who] = int(k) + 1
        before, follows, last = {}, {}, {}
        for l, _ in log:
            if l in key: before[l] = last.get(key[l]); last[key[l]] = l
        attached, acked, seen, tried, sent, seeks, newest, floor, waiting, since = {}, {}, set(), set(), set(), {}, (-1,), {}, 0, 0
        for r in rs:
            when, what = int(r[0]), r[1]
            n[what] += 1
            if what == 'send':
                floor.setdefault(r[3], newest)
                if not waiting: since = when
                waiting += 1
                if r[3] in at and r[3] not in sent and at[r[3]] <= newest: fault('real-time-order', r)
                sent.add(r[3])
            elif what == 'failed': waiting -= 1; fault('send-refused', r)
            elif what == 'receipt':
                waiting -= 1; stall = max(stall, when - since); since = when
                m = ident(r[4])
                if m[0] < 0: n['recognised resends'] += 1
                else: newest = max(newest, m)
                if r[3] not in at:
                    if whole: fault('lost', r)
                elif m[0] >= 0 and m != at[r[3]]: fault('receipt-id', r, at[r[3]])
            elif what == 'attach': attached[r[3]] = when
            elif what == 'acking': tried.add(r[3])
            elif what == 'acked': acked.setdefault(r[3], when)
            elif what == 'refused': refusals[' '.join(''.join(c for c in w if not c.isdigit()) for w in r[3:])[:150]] += 1
            elif what == 'seek': seeks[r[4]] = [place.get(ident(r[3]))] * 2
            if what in ('got', 'sought') and (whole or r[3] in at) and at.get(r[3]) != ident(r[4]): fault('seen-stays', r, at.get(r[3]))
            if what == 'got':
                l = r[3]
                if acked.get(l, 1e99) < attached[r[5]]: fault('acked-redelivered', r, 'receipt', acked[l], 'attach', attached[r[5]])
                if t.startswith('keyed') and l not in seen and before.get(l) and before[l] not in seen: fault('key-order', r, before[l])
                seen.add(l)
            if what == 'sought' and whole:  # going back to what it has had, as after a reconnect, is lawful
                s, p = seeks[r[5]], place.get(ident(r[4]), -1)
                if s[0] is None or not s[0] <= p <= s[1]: fault('seek', r, s, p); s[:] = [0, 1e9]
                s[1] = max(s[1], p + 1)
        for l in at:
            if l not in tried: fault('never-redelivered' if l in seen else 'never-delivered', l)
    for text, count in refusals.most_common(14): say('  tried again', count, text)
    return bad, f"receipts={n['receipt']} ack_receipts={n['acked']} deliveries={n['got']} seeks={n['seek']} recognised_resends={n['recognised resends']} longest_stall_s={stall/1e6:.1f}", n
rows = [l.split() for l in open(sys.argv[1])]
if '--plant' in sys.argv:
    rows = [r for r in rows if r[2] == 'keyed-0']
    pick = lambda kind, k=20: [i for i, r in enumerate(rows) if r[1] == kind][k]
    def put(i, j, v): return rows[:i] + [rows[i][:j] + [v] + rows[i][j+1:]] + rows[i+1:]
    g, a, s = pick('log'), rows[pick('acked')], pick('sought', 0)
    late = str(int(rows[-1][0]) + 1)
    first = rows[pick('got', 0)][3]
    plants = {'lost': rows[:g] + rows[g+1:], 'doubled': put(g + 1, 3, rows[g][3]), 'phantom': put(g, 3, 'DAMAGED'),
      'ids-rise': put(g, 4, '0:0:0'), 'real-time-order': put(g, 4, '0:0:0'), 'producer-order': rows[:g] + [rows[g+1], rows[g]] + rows[g+2:],
      'receipt-id': put(pick('receipt'), 4, '1:1:1'), 'seen-stays': put(pick('got'), 4, '1:1:1'),
      'acked-redelivered': rows + [[late, 'attach', a[2], 'x'], [late, 'got', a[2], a[3], '0:0:0', 'x']],
      'key-order': [r for r in rows if r[1:4:2] != ['got', first]], 'never-delivered': [r for r in rows if r[1] == 'log' or r[1] == 'send' or r[3:4] != [first]],
      'never-redelivered': [r for r in rows if r[1:4:2] != ['acking', first]], 'seek': rows[:s] + rows[s+1:],
      'stuck': [r for r in rows if r[1] != 'finished'], 'send-refused': put(pick('receipt'), 1, 'failed')}
    quiet = lambda *a: None
    base = judge(rows, quiet)[0]
    missed = [k for k, v in plants.items() if judge(v, quiet)[0][k] <= base[k]]
    print('FAIL missed' if missed else 'PASS', f'{len(plants) - len(missed)} of {len(plants)} planted faults caught', *missed); sys.exit(bool(missed))
bad, line, n = judge(rows)
valid = n['receipt'] > 1000 and n['acked'] > 500 and n['sought']
print(f'FAIL {dict(bad)}' if bad else 'PASS' if valid else 'INVALID', line); sys.exit(bool(bad) or not valid)
