package android.app;

public final class Notification { }
