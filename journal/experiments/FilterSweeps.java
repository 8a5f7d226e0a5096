// The sweeps of trailing-averages.md. It needs the engine tests' Yard, Reception and Situation, and a
// class Parts with the private helpers of YardTest and JitterTest.
package dev.waypost.engine.track;
import java.util.*;import java.util.function.*;import java.util.stream.*;import dev.waypost.model.*;
import static dev.waypost.engine.track.Parts.*;
public class Lab {
  static long SEED=Long.getLong("seed",100000); static int N=Integer.getInteger("n",400); static boolean dump;
  static String n(LongPredicate bad){ long[] b=LongStream.range(SEED,SEED+N).parallel().filter(bad).toArray(); tot+=b.length; return String.format(" %4d",b.length)+(Boolean.getBoolean("ex")&&b.length>0?Arrays.toString(Arrays.copyOf(b,Math.min(3,b.length))):"");}
  static long tot;
  static void p(Object o){System.out.print(o);}
  static int[] IV={5,15,30,60};
  static boolean roll(long s,int iv,double drift,int in,boolean old){ Yard y=new Yard(s,4).from(-3800,-40).drive(-125,-40,12).drive(0,-40,4);
    if(old) y.drive(0,-y.random.nextDouble(4,15),2).stand(900);
    y.drive(0,in,1).stand(iv*Integer.getInteger("k",1)).sleep(1900).drive(0,-40,2.5).drive(0,-3000,12); return !isBilled(y.alerts(new Reception(iv,drift,0,0),false),"yard",1800);}
  static boolean glitch(long s,int iv,double drift,boolean drove,boolean inside){ Yard y=new Yard(s,4); double at=inside?5:-10, g=inside?-y.random.nextDouble(16,30):y.random.nextDouble(5,17);
    if(drove) y.from(-3000,-40).drive(-60,-40,12).drive(0,-40,4).drive(0,at,4); else y.from(0,at);
    y.stand(iv*y.random.nextInt(3,12)).drive(0,g,50).stand(iv-1).drive(0,at,50).stand(900); return y.alerts(new Reception(iv,drift,0,0),false).size()!=(inside?1:0);}
  static boolean creep(long s,Reception r,int deep){ Yard y=new Yard(s,4).drive(-30,-100,12).drive(0,-100,4).stand(20); double step=y.random.nextDouble(3,12); int wait=y.random.nextInt(5,60);
    for(double in=-100;in<deep;in+=step*y.random.nextDouble(.7,1.3)) y.drive(0,in,2).stand(wait);
    y.drive(0,deep,2).stand(30).drive(0,-500,8); return y.alerts(r,false).isEmpty();}
  public static void main(String[] a){ for(String w:a){ tot=0; switch(w){
    case "roll"->{ for(boolean old:new boolean[]{false,true}) for(double d:new double[]{0.3,1,2}){ p("roll old="+old+" d="+d); for(int in:new int[]{5,8,12}){p(" |"); for(int iv:IV) p(n(s->roll(s,iv,d,in,old)));} p("\n");}}
    case "glitch"->{ for(boolean in:new boolean[]{false,true}) for(double d:new double[]{0.3,1,2}){ p("glitch inside="+in+" d="+d); for(boolean dr:new boolean[]{false,true}){p(" |"); for(int iv:IV) p(n(s->glitch(s,iv,d,dr,in)));} p("\n");}}
    case "creep"->{ for(int deep:new int[]{20,50}) for(double wh:new double[]{2,3,5}){p("creep "+deep+" white="+wh); for(int iv:new int[]{1,2,5,15}) p(n(s->creep(s,new Reception(iv,0.01,wh,0),deep))); p("\n");}}
    case "b60"->p(n(s->!bayStop(new Yard(s,4),new Reception(60,3,1,0),false).right())+n(s->!bayStop(new Yard(s,4),new Reception(60,5,1,0),false).right())+n(s->bayStop(new Yard(s,4),new Reception(60,5,1,0),false).visits()!=1)+" |"); case "poor"->{for(var r:List.of(new Reception(30,10,1,0),new Reception(20,15,1,0),new Reception(60,20,1,0),new Reception(5,20,1,0))) p(n(s->isWrong(r,Situation.PARKED_ON_THE_EDGE,(int)(s-SEED)))+n(s->isWrong(r,Situation.AT_A_SMALL_DOCK,(int)(s-SEED))));}
    case "l5"->{for(int iv:new int[]{1,5,15,60}) p(n(s->lingersOutside(s,new Reception(iv,5,1,0),false)));} case "edge"->{for(var r:List.of(new Reception(5,5,1,0),new Reception(60,5,1,0),new Reception(5,8,1,0),new Reception(1,8,1,0),new Reception(30,10,1,0),new Reception(20,15,1,0))) p(n(s->isWrong(r,Situation.PARKED_ON_THE_EDGE,(int)(s-SEED)))+n(s->isWrong(r,Situation.AT_A_SMALL_DOCK,(int)(s-SEED))));}
    case "out"->{for(double d:new double[]{3,5,8}) {p(" |"); for(int iv:new int[]{1,5,15,60}) p(n(s->!new Yard(s,4).drive(-30,-2*d,12).drive(0,-2*d,4).stand(1800).drive(0,-500,5).alerts(new Reception(iv,d,1,0),false).isEmpty()));}}
    case "u"->{for(int iv:new int[]{15,30,60}) p(n(s->lingersOutside(s,new Reception(iv,5,1,0),false))+n(s->bayStop(new Yard(s,4),new Reception(iv,5,1,0),false).visits()!=1)+" |");}
    case "queue"->p("queue"+n(s->!entersInAQueue(s))+"\n");
    case "linger"->{ for(double d:new double[]{3,5}) {p("linger d="+d); for(boolean acc:new boolean[]{false,true}){p(" |"); for(int iv:new int[]{1,5,15,60}) p(n(s->lingersOutside(s,new Reception(iv,d,1,acc?1.5*d:0),acc)));} p("\n");}}
    case "bays"->{ for(double d:new double[]{0,3,5}) {p("bays d="+d); for(int k=0;k<3;k++){int kk=k;p(" |"); for(int iv:new int[]{5,15,60}) p(n(s->{var r=new Reception(iv,d,d==0?0:1,0); if(kk==2) return arrivesPassing(s,r,false); var b=bayStop(new Yard(s,4),r,false); return kk==0?b.visits()!=1:!b.right();}));} p("\n");}}
    case "jitter"->{ for(var r:List.of(new Reception(5,3,1,0),new Reception(5,3,1,5),new Reception(5,0,3,0),new Reception(1,3,1,0),new Reception(10,3,1,0),new Reception(60,3,1,0),new Reception(3600,3,1,0),new Reception(15,5,1,0),new Reception(60,5,1,0),new Reception(5,8,1,12),new Reception(5,8,1,3),new Reception(5,8,1,0),new Reception(1,8,1,0),new Reception(30,10,1,0),new Reception(20,15,1,0),new Reception(5,20,1,30),new Reception(5,20,1,0),new Reception(1,20,1,0),new Reception(60,20,1,30),new Reception(60,20,1,0),new Reception(3600,20,1,0))){
      System.out.printf("%4d %2.0f %1.0f %2.0f:",r.intervalS(),r.driftMeters(),r.whiteMeters(),r.accuracyMeters()); for(var si:Situation.values()) p(situations(r).contains(si)?n(s->isWrong(r,si,(int)(s-SEED))):"    -"); p("\n");}}
    default->{ dump=true; String[] f=w.split(","); long s=Long.parseLong(f[1]); int iv=Integer.parseInt(f[2]); double d=Double.parseDouble(f[3]); p(switch(f[0]){
      case "roll"->roll(s,iv,d,Integer.parseInt(f[4]),f.length>5); case "glitch"->glitch(s,iv,d,f[4].equals("1"),f.length>5); case "creep"->creep(s,new Reception(iv,.01,d,0),50); case "queue"->entersInAQueue(s);
      default->lingersOutside(s,new Reception(iv,d,1,0),false);}); }
  } System.out.println("== "+w+" "+tot);} }
}
