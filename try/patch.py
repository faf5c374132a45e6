import sys
def sub(f,a,b,imp=True):
    s=open(f).read(); assert a in s,(f,a); s=s.replace(a,b,1)
    if imp and 'core/knob"' not in s:
        s=s.replace('import "time"','import (\n\t"time"\n)').replace('import (\n','import (\n\t"ledgerline/internal/core/knob"\n',1)
    open(f,'w').write(s)
