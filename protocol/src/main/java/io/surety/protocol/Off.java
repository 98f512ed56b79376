package io.surety.protocol;

public final class Off { private Off() {} private static boolean is(String n) { String v = System.getProperty("off", ""); return v.contains(n) || v.equals("all"); }
public static final boolean QUIET = is("quiet");
public static final boolean LINGER = is("linger");
public static final boolean RIDE = is("ride");
public static final boolean REST = is("rest");
public static final boolean DIRECT = is("direct");
public static final boolean PACE = is("pace");
public static final boolean TURNS = is("turns");
public static final boolean SCRUB = is("scrub");
public static final boolean DEFER = is("defer");
public static final boolean TICK = "tick".equals(System.getProperty("off"));}
