"""Builds homes that say where their time went: trace.py CHECKOUT DIST OUT."""
import pathlib, subprocess, sys, os
src = pathlib.Path(sys.argv[1], 'bench/src/main/java/io/surety/bench/mqtt'); out = pathlib.Path(sys.argv[3]); out.mkdir(exist_ok=True)
def patch(name, *pairs):
    text = (src / name).read_text()
    for old, new in pairs:
        assert old in text, old
        text = text.replace(old, new, 1)
    (out / name).write_text(text)
patch('StreetProcess.java', ('System.getProperty("java.class.path")', f'"{out.resolve()}:" + System.getProperty("java.class.path")'))
patch('Street.java', ('street.work();', 'long began = Home.nowMs(); street.work(); Home.worked(Home.nowMs() - began);'))
patch('Home.java',
 ('final int packetId;', 'final int packetId; final long madeMs = System.currentTimeMillis(); long takenMs;'),
 ('unsent.add(message);', 'message.takenMs = readings.longs(PlugStream.TIME)[0]; if (accepted && unsent.isEmpty() && inFlight.isEmpty()) steps = 0; unsent.add(message);'),
 ('void reconnect() {\n', "void reconnect() {\n if (wire != null) step(accepted ? 's' : 't'); at = nextNode % service.nodes.size(); step('c');\n"),
 ('current.write(HomePackets.connect', "step('h'); current.write(HomePackets.connect"),
 ('accepted = true;', "accepted = true; step('w');"),
 ('boolean rests =', "step(accepted ? 'e' : 'x'); boolean rests ="),
 ('message.answer.complete(message.verdicts);', '''long now = System.currentTimeMillis(); counts['a']++; worst = Math.max(worst, now - message.madeMs);
   if ((code != 0 && counts['L']++ % 40 == 0) || (now - message.madeMs > 3000 && counts['S']++ % 400 == 0)) {
     StringBuilder line = new StringBuilder((code != 0 ? "LATE " : "SLOW ") + clock(message.takenMs) + " made+" + (message.madeMs - message.takenMs));
     for (int i = 0; i < steps; i++) line.append(' ').append((char) (story[i] & 127)).append((story[i] >> 8) & 15).append('+').append((story[i] >> 12) - message.takenMs);
     System.err.println(line + " ack+" + (now - message.takenMs)); }
   message.answer.complete(message.verdicts);'''),
 ('private String id() {', '''// c connects, h has shaken hands, w is welcomed, x is turned away, e finds it ended, s and t tire of silence after and before a welcome
   private final long[] story = new long[48]; private int steps, at; private static final int[] counts = new int[128]; private static long worst, turn, second;
   private void step(char kind) { counts[kind]++; if (steps == story.length) steps--; story[steps++] = System.currentTimeMillis() << 12 | at << 8 | kind; }
   static String clock(long ms) { return java.time.Instant.ofEpochMilli(ms).toString().substring(11, 19); }
   static void worked(long ms) { turn = Math.max(turn, ms); long now = System.currentTimeMillis() / 1000; if (now == second) return;
     StringBuilder line = new StringBuilder("SECOND " + clock(second * 1000) + " turn=" + turn + " worst=" + worst);
     for (char c = 0; c < 128; c++) if (counts[c] > 0) line.append(' ').append(c).append('=').append(counts[c]);
     System.err.println(line); java.util.Arrays.fill(counts, 0); turn = worst = 0; second = now; }
   private String id() {'''))
(out / 'Traced.java').write_text('public class Traced { public static void main(String[] a) throws Exception { System.setProperty("java.class.path", System.getProperty("java.class.path").split(":")[1]); io.surety.cli.Main.main(a); } }')
subprocess.run([os.environ['JAVA_HOME'] + '/bin/javac', '-proc:none', '-cp', sys.argv[2] + '/surety.jar', '-d', out, *out.glob('*.java')], check=True)
