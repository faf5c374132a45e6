#!/usr/bin/env python3
"""run.py VIEWS WORKLOAD KNOBS lab-flags..."""
import sys,os,subprocess,time,json,glob,re,threading,shutil,ctypes,struct,collections as C
from statistics import median
views,wl,knobs=sys.argv[1:4]; flags=sys.argv[4:]
D=os.environ.get('TMPDIR','/tmp')+'/trycell'; shutil.rmtree(D,ignore_errors=True)
slots=[dict(kv.split('=') for kv in s.split(',') if '=' in kv) for s in knobs.split(';')]
out=open(D+'.json','w')
lab=subprocess.Popen(['bin/ledgerline-lab','run',wl if '/' in wl else f'workloads/{wl}.json','--no-verify','--json','--dir',D]+flags,stdout=out,stderr=open(D+'.err','w'),env=dict(os.environ,KNOBS=knobs))
began=time.time()
dev=[l.split()[2] for l in open('/proc/diskstats') if (int(l.split()[0]),int(l.split()[1]))==(os.major(os.stat(D+'.json').st_dev),os.minor(os.stat(D+'.json').st_dev))][0]
disk=[];steal={}
def sample():
    while lab.poll() is None:
        time.sleep(0.1-time.time()%0.1)
        t=time.time()
        f=list(map(int,open(f'/sys/block/{dev}/stat').read().split()))
        disk.append((t,f,int(open('/proc/stat').readline().split()[8])))
threading.Thread(target=sample,daemon=True).start()
libc=ctypes.CDLL(None,use_errno=True)
def setattr_(tid,policy,nice,slice_us):
    libc.syscall(314,tid,struct.pack('IIQiIQQQ',48,policy,0,nice,0,slice_us*1000,0,0),0)
def nodes():
    r={'lab':lab.pid}
    for f in glob.glob(D+'/logs/local/cell-0/*.log'):
        m=re.search(r'pid=(\d+)',open(f).read(2000))
        if m: r[os.path.basename(f)[:-4]]=int(m[1])
    return r
def kind(n): return 'lab' if n=='lab' else n[0] if n[0]!='e' else 'a' if n in('e1','e2','e3') else 's'
T=D+'.tracefs'
def put(p,v): open(T+'/instances/'+p,'w').write(v)
def instance(n):
    os.makedirs(T,exist_ok=True)
    if not os.path.exists(T+'/instances'): subprocess.run(['mount','-t','tracefs','none',T])
    os.mkdir(T+'/instances/'+n); put(n+'/trace_clock','mono')
def loading():
    while lab.poll() is None and 'offering' not in open(D+'.err').read(): time.sleep(.1)
owner={}
def owners():
    for n,p in nodes().items():
        try:
            for i,t in enumerate(sorted(map(int,os.listdir(f'/proc/{p}/task')))): owner[t]=(n,i)
        except OSError: pass
mono=time.time()-time.monotonic()
def blocks():
    loading(); instance('stockb'); put('stockb/buffer_size_kb','8192')
    for e in('issue','complete'): put(f'stockb/events/block/block_rq_{e}/enable','1')
    while lab.poll() is None: owners(); time.sleep(2)
    put('stockb/events/enable','0')
def scheds():
    loading(); instance('stockq'); put('stockq/buffer_size_kb','8192'); time.sleep(float(os.environ.get('QAT',9)))
    for e in('switch','wakeup'): put(f'stockq/events/sched/sched_{e}/enable','1')
    time.sleep(1.5); put('stockq/events/enable','0'); owners()
def perf():
    loading(); time.sleep(float(os.environ.get('QAT',9))); subprocess.run(f'perf record -a -F 499 -o {D}.perf -- sleep 2',shell=True,capture_output=True)
cpus={}
def cpu():
    loading()
    while lab.poll() is None:
        time.sleep(1-time.time()%1); r={}
        for p in glob.glob('/proc/[0-9]*/stat'):
            try: s=open(p).read(); f=s.rsplit(')',1)[1].split()
            except OSError: continue
            r[int(p.split('/')[2])]=(int(f[11]),int(f[12]),int(f[7]),s.split('(')[1].split(')')[0])
        cpus[int(time.time())]=r
th=[threading.Thread(target=f) for v,f in(('p',perf),('c',cpu),('b',blocks),('q',scheds)) if v in views]
for t in th: t.start()
sched=C.defaultdict(lambda:C.defaultdict(lambda:[0,0]))
if 'k' in views:
    last={};pids={};applied={}
    while lab.poll() is None:
        time.sleep(1-time.time()%1); now=int(time.time()); s=slots[now%len(slots)]
        if len(pids)<16: pids=nodes()
        tids={}
        for n,p in pids.items():
            k=kind(n)
            want=(int(s.get('pol'+k,0)),int(s.get('nice'+k,0)),int(s.get('slice'+k,0)))
            try: tids[n]=os.listdir(f'/proc/{p}/task')
            except OSError: continue
            if applied.get(n,(0,0,0))!=want:
                applied[n]=want
                for t in tids[n]: setattr_(int(t),*want)
        for n,ts in tids.items():
            for t in ts:
                try: a,b,_=map(int,open(f'/proc/{pids[n]}/task/{t}/schedstat').read().split())
                except OSError: continue
                if t in last: v=sched[now-1][kind(n)];v[0]+=(a-last[t][0])/1e9;v[1]+=(b-last[t][1])/1e9
                last[t]=(a,b)
lab.wait()
try: r=json.load(open(D+'.json'))
except Exception: print(open(D+'.err').read()[-1500:]); sys.exit(1)
from datetime import datetime
t0=int(datetime.fromisoformat(r['started_at'][:19]+'+00:00').timestamp())
ser=[s for s in r['series'] if s['at_s']>=r['warmup_s'] and s['offered']>0]
slow=[];notes=C.defaultdict(lambda:C.defaultdict(list))
for f in glob.glob(D+'/logs/local/cell-0/*.log'):
    n=os.path.basename(f)[:-4]
    for l in open(f,errors='replace'):
        if m:=re.search(r'SLOW (\d+) (.+) (\d+)"',l): slow.append((int(m[1])/1e3-t0,n,m[2],int(m[3])))
        elif m:=re.search(r'NOTES (\d+)(.*)"',l):
            for x in re.findall(r' ([^:]+):(\d+):(\d+):(\d+):(\d+)',m[2]): notes[kind(n)+'.'+x[0]][int(m[1])-t0].append(list(map(int,x[1:])))
def dd(a,b):
    x=min(disk,key=lambda d:abs(d[0]-t0-a));y=min(disk,key=lambda d:abs(d[0]-t0-b));d=[q-p for p,q in zip(x[1],y[1])]
    return f"r{d[2]>>11} w{d[6]>>11} d{d[13]>>11}MB/{d[11]}/{d[14]}ms fl{d[15]}/{d[16]}ms st{y[2]-x[2]}"
c=r['cores']
print(f"{wl} worst {r['worst_read_window']['p99_ms']:.0f} {r['worst_write_window']['p99_ms']:.0f} p50 {r['read_ms']['p50']:.1f} {r['write_ms']['p50']:.1f} ref {r['refused']} viol {len(r['violations'])} false {r['false_ejections']} rest {r['restore_ms']:.0f} cores {c['total']:.1f} held {100*r['host']['withheld_share']:.1f}% setup {t0-began:.0f}s")
if 'k' in views:
    for i,k in enumerate(knobs.split(';')):
        ss=[s for s in ser if (t0+s['at_s'])%len(slots)==i]
        if not ss: continue
        m=lambda f:(lambda v:sum(v)/len(v))(sorted(f(s) for s in ss)[len(ss)//4:len(ss)-len(ss)//4])
        print(k[-46:],'|r %.1f %.1f w %.1f %.1f/%.0f lag %.1f'%(m(lambda s:s['read_ms']['p50']),m(lambda s:s['read_ms']['p99']),m(lambda s:s['write_ms']['p50']),m(lambda s:s['write_ms']['p99']),max(s['write_ms']['p99'] for s in ss),m(lambda s:s['send_lag_p99_ms'])),'c%.1f q'%m(lambda s:sum(v[0] for v in sched[t0+s['at_s']].values())),*['%s%.1f'%(k[0],m(lambda s:sched[t0+s['at_s']][k][1])) for k in('a','m','g','lab')])
if 'g' in views:
    for k in('read_stages','write_stages'): print(k[0],*['%s %.1f/%.1f/%.1f'%(''.join(w[0] for w in s['name'].split()),s['p50_ms'],s['p99_ms'],s['in_slowest_ms']) for s in r[k] or []])
if 'n' in views:
    for k,v in sorted(notes.items()):
        x=[y for s,l in v.items() if s>=r['warmup_s'] for y in l]
        if len(x)>5 and k[0]!='s' and median(y[0] for y in x)>=20: print(k,'%d:%.2f/%.1f/%.0f'%(median(y[0] for y in x),median(y[1] for y in x)/1e3,median(y[2] for y in x)/1e3,max(y[3] for y in x)/1e3),end='; ')
    print()
if 's' in views:
    print('w99',*['%.0f'%min(s['write_ms']['p99'],9999) for s in ser]); print('r99',*['%.0f'%min(s['read_ms']['p99'],9999) for s in ser])
if 'w' in views:
    print('usual',dd(ser[1]['at_s'],ser[2]['at_s']))
    for s in sorted(ser,key=lambda s:-s['write_ms']['p99'])[:3]:
        a=s['at_s']; ev=C.defaultdict(list)
        for t,n,w,ms in slow:
            if a<=t and t-ms/1e3<a+1 and w in WATCH if (WATCH:=os.environ.get('WATCH','sync,write,loop,execute,executing,journal,log,gc').split(',')) else 0: ev[w].append((ms,n,t-ms/1e3))
        print(f"@{a} w{s['write_ms']['p99']:.0f} r{s['read_ms']['p99']:.0f} lag{s['send_lag_p99_ms']:.0f}",dd(a,a+1),*[f"{w}x{len(l)}:"+','.join(f'{n}={ms}@{t%1*100:.0f}' for ms,n,t in sorted(l)[::-1][:3]) for w,l in ev.items()])
for t in th: t.join()
if 'b' in views:
    fly={};last=0;gaps=[];busy=C.Counter();cnt=C.Counter()
    for l in open(T+'/instances/stockb/trace'):
        m=re.search(r'-(\d+) +\[\d+\] \S+ +([\d.]+): block_rq_(\w+): \S+ (\w+) (?:\d+ )?\(\) (\d+) \+ (\d+)',l)
        if not m: continue
        t=float(m[2]);key=m[5] if m[4]!='FF' else 'F'
        if m[3]=='issue':
            fly[key]=(t,m[4],int(m[6])//2,owner.get(int(m[1]),('k',))[0])
        elif key in fly:
            q=fly.pop(key);gap=t-max(last,q[0]);busy[q[1]]+=gap;cnt[q[1]]+=1
            if gap>.006: gaps.append((gap,t-gap+mono-t0,[q]))
            elif gaps and t+mono-t0-gaps[-1][0]-gaps[-1][1]<.0003 and q[0]+mono-t0<gaps[-1][1]+.001: gaps[-1][2].append(q)
            last=t
    print('busy s',*[f'{k}:{v:.1f}/{cnt[k]}' for k,v in busy.items() if v>.1],'gaps',dict(C.Counter(''.join(sorted({q[1][0] for q in g[2]})) for g in gaps)))
    for g in sorted(sorted(gaps)[-6:],key=lambda g:g[1]): print('%.0f@%.2f'%(g[0]*1e3,g[1]),*[f'{q[1]}{q[2]}:{q[3]}' for q in g[2][:3]],end='; ')
    print(); os.rmdir(T+'/instances/stockb')
if 'p' in views:
    o=subprocess.run(f'perf report -i {D}.perf --sort sym --stdio -q | head -14',shell=True,capture_output=True,text=True).stdout
    print(*[l.split()[0][:-2]+' '+l.split()[2].split('/')[-1][-24:] for l in o.splitlines() if l.strip()],sep='; ')
if 'c' in views:
    name={lab.pid:'lab'}
    for f in glob.glob(D+'/logs/local/cell-0/*.log'):
        for p in re.findall(r'pid=(\d+)',open(f).read()): name[int(p)]=os.path.basename(f)[:-4]
    for a in [ser[1]['at_s']]+[s['at_s'] for s in sorted(ser,key=lambda s:-s['write_ms']['p99'])[:3]]:
        x,y=cpus.get(t0+a,{}),cpus.get(t0+a+1,{});u=C.defaultdict(lambda:[0,0,0])
        for p,v in y.items():
            n=name.get(p,'o');n=n[0] if n[0] in 'mg' else n
            for i in range(3): u[n][i]+=v[i]-x.get(p,(0,0,0))[i]
        print(f'@{a}',sum(v[0]+v[1] for v in u.values())//100,*[f'{n}:{v[0]//10}+{v[1]//10}' for n,v in sorted(u.items())],'kflt',sum(v[2] for v in u.values())//1000)
    print(*[f"{e.get('at_s',0):.0f}:"+' '.join(str(v) for k,v in e.items() if k!='at_s')[:28] for e in r['events']][:8],sep='; ')
if 'q' in views:
    def who(t):
        if t==0: return 'idle'
        o=owner.get(t); return 'o' if not o else 'sys' if o[1]==1 else kind(o[0])
    cur={};wait={};lat=C.defaultdict(list);blame=C.defaultdict(C.Counter);idle=C.defaultdict(list)
    for l in open(T+'/instances/stockq/trace'):
        if m:=re.search(r'([\d.]+): sched_wakeup: .* pid=(\d+) .*target_cpu=(\d+)',l):
            if cur.get(int(m[3]))!=int(m[2]): wait[int(m[2])]=(float(m[1]),'w',who(cur.get(int(m[3]),0)),sum(v==0 for v in cur.values()))
        elif m:=re.search(r'\[(\d+)\] \S+ +([\d.]+): sched_switch: .*prev_pid=(\d+) .*prev_state=(\S+) .*next_pid=(\d+)',l):
            t=float(m[2]);p,n=int(m[3]),int(m[5]);cur[int(m[1])]=n
            if p and m[4][0]=='R': wait[p]=(t,'p',who(n),sum(v==0 for v in cur.values()))
            if w:=wait.pop(n,None):
                k=who(n);d=t-w[0];lat[k+w[1]].append(d)
                if d>.0005: blame[k+w[1]][w[2]]+=d;idle[k+w[1]].append(w[3])
    for k in('aw','ap','mw','mp','gw','gp','labw','labp'):
        v=sorted(lat[k])
        if v and idle[k]: print(k,'n%d p50 %.0fus p99 %.1f sum %.2f idle%d'%(len(v),v[len(v)//2]*1e6,v[len(v)*99//100]*1e3,sum(v),median(idle[k])),*['%s%.2f'%x for x in blame[k].most_common(5)])
    os.rmdir(T+'/instances/stockq')
if 't' in views:
    for k in('m.gap','m.sync','execute','prepare','journal'):
        o=[]
        for a in range(int(r['warmup_s']),int(r['load_s']),5):
            x=[y for kk,v in notes.items() if kk.endswith(k) for s in range(a,a+5) for y in v.get(s,[]) if y[0]>150]
            if x: o.append('%.1f/%.1f'%(median(y[1] for y in x)/1e3,median(y[2] for y in x)/1e3))
        print(k,*o)
if os.path.ismount(T): subprocess.run(['umount',T])
if not os.environ.get('KEEP'): shutil.rmtree(D,ignore_errors=True)
