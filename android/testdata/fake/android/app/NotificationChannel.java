package android.app;

public final class NotificationChannel {
    final String id;
    private final int importance;

    public NotificationChannel(String id, String name, int importance) {
        this.id = id;
        this.importance = importance;
    }

    public int getImportance() { return importance; }
    public void setShowBadge(boolean show) { }
    public void enableVibration(boolean vibrate) { }
}
