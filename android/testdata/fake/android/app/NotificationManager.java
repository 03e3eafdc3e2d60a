package android.app;

import android.service.notification.StatusBarNotification;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

public final class NotificationManager {
    public static final int IMPORTANCE_NONE = 0, IMPORTANCE_LOW = 2, IMPORTANCE_HIGH = 4;

    private record Key(String tag, int id) { }

    /** The titles of those that made a sound. */
    public final List<String> sounded = new ArrayList<>();
    public boolean justBooted;
    private final Map<Key, Notification> shown = new LinkedHashMap<>();
    private final Map<String, NotificationChannel> channels = new HashMap<>();

    public void createNotificationChannel(NotificationChannel channel) { channels.put(channel.id, channel); }
    public NotificationChannel getNotificationChannel(String id) { return channels.get(id); }
    public boolean areNotificationsEnabled() { return true; }
    public void notify(int id, Notification given) { notify(null, id, given); }

    /** Faults: after a boot only alarms sound. Android 16 groups and silences those of no group with a summary, once there are two. */
    public void notify(String tag, int id, Notification given) {
        shown.put(new Key(tag, id), given);
        boolean cooled = justBooted && !Notification.CATEGORY_ALARM.equals(given.category);
        boolean forced = loose(given) && shown.values().stream().filter(other -> loud(other) && loose(other)).count() >= 2;
        if (loud(given) && !cooled && !forced && !(given.summary && given.groupAlert == Notification.GROUP_ALERT_CHILDREN)) {
            sounded.add(given.title);
        }
    }

    /** Fault: a summary takes its group with it. */
    public void cancel(String tag, int id) {
        Notification gone = shown.remove(new Key(tag, id));
        shown.values().removeIf(other -> gone != null && gone.summary && gone.group.equals(other.group));
    }

    public void cancelAll() { shown.clear(); }

    public StatusBarNotification[] getActiveNotifications() {
        return shown.keySet().stream().map(key -> new StatusBarNotification(key.tag, key.id)).toArray(StatusBarNotification[]::new);
    }

    public List<String> titles() { return shown.values().stream().filter(one -> !one.summary).map(one -> one.title).toList(); }

    private boolean loud(Notification one) { return channels.get(one.channel).getImportance() == IMPORTANCE_HIGH; }
    private boolean loose(Notification one) { return shown.values().stream().noneMatch(other -> other.summary && other.group.equals(one.group)); }
}
