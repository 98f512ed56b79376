import io.surety.workload.*; import java.util.*; import java.math.*; import java.io.*; import java.net.*; import java.util.function.*;
import tools.jackson.databind.*; import tools.jackson.databind.json.*;
/** GridCheck URL SEED START SECOND...: every row of the grid's tasks at those seconds, against a brute force over the trace. */
public class GridCheck {
  static String B; static ObjectReader J=JsonMapper.shared().reader().with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
  static void read(String t,long a,long b,String rows,Consumer<JsonNode> c) throws Exception { try(var r=new BufferedReader(new InputStreamReader(URI.create(B+"/v1/tasks/"+t+"/results?from="+a+"&until="+b+"&rows="+rows).toURL().openStream()))){ r.lines().filter(l->!l.isBlank()).map(J::readTree).filter(n->n.has("rows")).forEach(c);} }
  static String s(Object... v){ StringBuilder b=new StringBuilder(); for(Object o:v) b.append(o instanceof BigDecimal d?d.stripTrailingZeros().toPlainString():o).append(' '); return b.toString(); }
  static BigDecimal w(long mw){ return BigDecimal.valueOf(mw,3).divide(BigDecimal.valueOf(60),6,RoundingMode.HALF_UP); }
  static void same(String t,long e,Set<String> want) throws Exception { Set<String> got=new TreeSet<>(); read(t,e,e,"all",n->n.get("rows").forEach(r->got.add(s(r.valueStream().map(c->c.isNumber()?c.decimalValue():c.asString()).toArray()))));
    System.out.print(t+" "+want.size()+(got.equals(want)?" right; ":" WRONG "+got.size()+" "+got.stream().limit(1).toList()+new TreeSet<>(want).stream().limit(1).toList()+"; ")); }
  public static void main(String[] x) throws Exception { B=x[0]; long t0=Long.parseLong(x[2]);
    Trace tr=Trace.of(new TraceSpec(Long.parseLong(x[1]),Profile.MOVING,60000,400000,t0,true)); GridTrace g=new GridTrace(tr);
    for(int i=3;i<x.length;i++){ long e=t0+Long.parseLong(x[i]); int[] l=new int[400000], n=new int[2000]; int[][] v=new int[2000][1024]; long[] sum=new long[2000], met=new long[2000], home=new long[60000];
      for(long s=Math.max(t0,e-60);s<e;s++){ tr.loads(s,0,400000,l); long[] now=new long[2000];
        for(int h=0;h<60000;h++){int f=g.feederOf(h,s); for(int p=tr.firstPlug(h);p<tr.firstPlug(h+1);p++){ if(n[f]==v[f].length)v[f]=Arrays.copyOf(v[f],2*n[f]); v[f][n[f]++]=l[p]; now[f]+=l[p]; home[h]+=l[p];}}
        for(int f=0;f<2000;f++){sum[f]+=now[f]; met[f]+=now[f]*(f%50==7?125:103)/100;} }
      Set<String> a=new HashSet<>(),b=new HashSet<>(),c=new HashSet<>(); Map<Integer,List<Integer>> on=new HashMap<>();
      for(int h=0;h<60000;h++) on.computeIfAbsent(g.feederOf(h,e-1),_->new ArrayList<>()).add(h);
      for(int f=0;f<2000;f++){ Arrays.sort(v[f],0,n[f]); String name=GridTrace.nameOf(f);
        a.add(s(name,w(sum[f]),BigDecimal.valueOf(v[f][Math.ceilDiv(95*n[f],100)-1],3))); b.add(s(name,w(met[f]),w(met[f]).subtract(w(sum[f]))));
        var ws=on.get(f).stream().map(h->w(home[h])).sorted().toList(); BigDecimal m=ws.get((ws.size()+1)/2-1);
        for(int h:on.get(f)) if(w(home[h]).compareTo(m.multiply(BigDecimal.valueOf(5)))>0) c.add(s(tr.homeId(tr.firstPlug(h)),name,w(home[h]),m)); }
      System.out.print(x[i]+": "); same("feeder_load",e,a); same("feeder_losses",e,b); same("heavy_homes",e,c);
      if(i==3&&e-300>t0){ Map<Long,BigDecimal> cur=new HashMap<>(), least=new HashMap<>(); int[] k={0};
        read("outliers_1h",e-299,e,"changes",r->{ if(r.path("whole").asBoolean())cur.clear(); r.path("removed").forEach(q->cur.remove(q.get(0).asLong())); r.get("rows").forEach(q->cur.put(q.get(0).asLong(),q.get(3).decimalValue()));
          if(k[0]++==0) least.putAll(cur); least.keySet().retainAll(cur.keySet()); least.replaceAll((h,m)->m.min(cur.get(h))); least.values().removeIf(m->m.doubleValue()<=0.5); });
        Set<String> d=new HashSet<>(); least.forEach((h,m)->d.add(s(h,m))); same("lasting_outliers",e,d); }
      System.out.println(); } } }
