import io.surety.operators.*; import io.surety.operators.keyed.aggregate.*; import io.surety.query.plan.*; import io.surety.workload.*;
import java.util.*; import java.util.stream.*; import java.lang.management.*;
/** FeederDay FEEDERS WINDOW SECONDS SEED MOVES: some of the grid's 2,000 feeders, through the accumulator of quantiles. */
public class FeederDay {
  static int N; static Trace trace; static GridTrace grid; static boolean moves; static final long T0 = 1_800_000_000L;
  static class Source { long hour = -1; int[] homes; int[] groups = new int[N*2000]; long[] values = new long[N*2000]; int[] loads = new int[4000];
    GroupedValues at(long s) {
      if (s/3600 != hour) { hour = s/3600; long a = moves ? hour*3600 : 0; homes = IntStream.range(0, trace.homeCount()).filter(h -> grid.feederOf(h,T0+a)<N || grid.feederOf(h,T0+a+3599)<N).toArray(); }
      int n = 0;
      for (int h : homes) { int f = grid.feederOf(h, moves ? T0+s : T0); if (f >= N) continue; int a = trace.firstPlug(h), b = trace.firstPlug(h+1); trace.loads(T0+s,a,b,loads);
        for (int i=0;i<b-a;i++){groups[n]=f;values[n++]=loads[i];} }
      return new GroupedValues(n, groups, values); } }
  static long used(){ for(int i=0;i<3;i++)System.gc(); return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed(); }
  static OrderedCounts c; static java.util.function.IntToLongFunction p;
  public static void main(String[] x) {
    N=Integer.parseInt(x[0]); int W=Integer.parseInt(x[1]), S=Integer.parseInt(x[2]); moves=Boolean.parseBoolean(x[4]);
    trace=Trace.of(new TraceSpec(Long.parseLong(x[3]),Profile.MOVING,60000,400000,T0,true)); grid=new GridTrace(trace);
    Quantile q=new Quantile(950_000_000); c=new OrderedCounts(W); p=c.select(q); c.grow(N); Slice e=new Slice(Long.MAX_VALUE);
    Source in=new Source(), out=new Source(); int[] truth=new int[Trace.MAX_LOAD+1]; long[] ns=new long[2], n=new long[2]; long total=0, checked=0;
    for (int s=0;s<S;s++){ int k=s>=W?1:0; GroupedValues a=in.at(s), b=k==1?out.at(s-W):null; long t=ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      if(b!=null){c.remove(s-W,b);c.digest(e);} c.add(s,a); c.digest(e); c.catchUp(e); ns[k]+=ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime()-t; n[k]+=a.size();
      for(int i=0;i<a.size();i++) if(a.groups()[i]==0){truth[(int)a.values()[i]]++;total++;}
      for(int i=0;b!=null&&i<b.size();i++) if(b.groups()[i]==0){truth[(int)b.values()[i]]--;total--;}
      if(s%97==0){long r=q.rank(total);int v=0;while(r>truth[v])r-=truth[v++]; if(v!=p.applyAsLong(0))throw new Error("wrong at "+s); checked++;} }
    long charged=c.growingBytes()+(long)N*c.bytesPerGroup(), with=used(); c=null; p=null; long held=with-used();
    System.out.printf("%s: %d readings a second for each; held %d kB, charged %d kB; ns a reading: fill %d, slide %d; %d answers right%n",String.join(" ",x),(n[0]+n[1])/S/N,held/N/1000,charged/N/1000,ns[0]/n[0],ns[1]/Math.max(1,n[1]),checked);
    java.lang.ref.Reference.reachabilityFence(List.of(in,out,truth));
  } }
