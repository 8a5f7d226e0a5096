import java.io.File;
import java.lang.reflect.Method;
import java.net.*;
import java.util.*;

/// Runs the passes of one experiment on two builds in turn, in one process, so that a busy machine
/// slows both alike: CLASS-PATH OTHER-CLASS-PATH CLASS PASSES ARGUMENTS. The class has `setUp(String[])`,
/// and `pass()`, which gives figures by name.
public class Duel {
  @SuppressWarnings("unchecked")
  public static void main(String[] args) throws Exception {
    Method[] passes = new Method[2];
    for (int side = 0; side < 2; side++) {
      List<URL> path = new ArrayList<>();
      for (String each : args[side].split(":")) path.add(new File(each).toURI().toURL());
      Class<?> type = new URLClassLoader(path.toArray(URL[]::new), ClassLoader.getPlatformClassLoader()).loadClass(args[2]);
      type.getMethod("setUp", String[].class).invoke(null, (Object) Arrays.copyOfRange(args, 4, args.length));
      passes[side] = type.getMethod("pass");
    }
    int count = Integer.parseInt(args[3]);
    Map<String, double[][]> all = new LinkedHashMap<>();
    for (int pass = -count / 3; pass < count; pass++) {
      for (int turn = 0; turn < 2; turn++) {
        int side = (turn + pass) & 1, at = Math.max(0, pass);
        ((Map<String, Double>) passes[side].invoke(null)).forEach((name, figure) -> all.computeIfAbsent(name, _ -> new double[3][count])[side][at] = figure);
      }
    }
    all.forEach((name, sides) -> {
      Arrays.setAll(sides[2], i -> sides[1][i] / sides[0][i]);
      for (double[] each : sides) Arrays.sort(each);
      System.out.printf("%-24s medians %12.1f %12.1f, of the ratios %.3f%n", name, sides[0][count / 2], sides[1][count / 2], sides[2][count / 2]);
    });
  }
}
