package example.floodlight;

import android.app.Notification;
import android.app.NotificationChannel;
import android.app.NotificationManager;
import android.app.PendingIntent;
import android.content.Context;
import android.content.Intent;
import android.service.notification.StatusBarNotification;

/** The app's notifications. */
final class Tray {
    static final int STATE_ID = 1;
    static final String STOPPED = "stopped";
    private static final int NEWS_ID = 2;
    private static final int SUMMARY_ID = 3;
    private static final String STATE = "state";
    private static final String NEWS = "news";

    private final Context context;
    private final NotificationManager manager;
    /** Android may go on listing the summary for a moment after it is cancelled. */
    private boolean summaryCancelled;

    Tray(Context context) {
        this.context = context;
        manager = context.getSystemService(NotificationManager.class);
        NotificationChannel state = new NotificationChannel(STATE, context.getString(R.string.state_channel), NotificationManager.IMPORTANCE_LOW);
        state.setShowBadge(false);
        manager.createNotificationChannel(state);
        NotificationChannel news = new NotificationChannel(NEWS, context.getString(R.string.news_channel), NotificationManager.IMPORTANCE_HIGH);
        news.enableVibration(true);
        manager.createNotificationChannel(news);
    }

    static boolean allowed(Context context) {
        NotificationManager manager = context.getSystemService(NotificationManager.class);
        NotificationChannel news = manager.getNotificationChannel(NEWS);
        return manager.areNotificationsEnabled() && (news == null || news.getImportance() != NotificationManager.IMPORTANCE_NONE);
    }

    private Notification.Builder begin(String channel, String title, String text) {
        Intent open = new Intent(context, MainActivity.class).addFlags(Intent.FLAG_ACTIVITY_NEW_TASK);
        return new Notification.Builder(context, channel)
                .setSmallIcon(R.drawable.light)
                .setContentTitle(title)
                .setContentText(text)
                .setStyle(new Notification.BigTextStyle().bigText(text))
                .setContentIntent(PendingIntent.getActivity(context, 0, open, PendingIntent.FLAG_IMMUTABLE));
    }

    /** The one that a foreground service must show. */
    Notification state(String text) {
        return begin(STATE, context.getString(R.string.name), text).setOngoing(true).build();
    }

    void showState(String text) {
        manager.notify(STATE_ID, state(text));
    }

    void show(String tag, String title, String text) {
        post(tag, news(title, text).setShowWhen(true));
    }

    void showStopped() {
        post(STOPPED, news(context.getString(R.string.name), context.getString(R.string.stopped)).setOnlyAlertOnce(true));
    }

    /** Android's cooldown spares alarms. It would mute the rest in a burst, and for two minutes after a boot or airplane mode. */
    private Notification.Builder news(String title, String text) {
        return begin(NEWS, title, text).setCategory(Notification.CATEGORY_ALARM).setGroup(NEWS).setGroupAlertBehavior(Notification.GROUP_ALERT_CHILDREN);
    }

    /** Android 16 groups and silences an app's notifications, unless they have a group with a summary. */
    private void post(String tag, Notification.Builder news) {
        if (summaryCancelled || !shows(SUMMARY_ID, "")) {
            manager.notify(NEWS, SUMMARY_ID, news(context.getString(R.string.name), context.getString(R.string.news_channel)).setGroupSummary(true).build());
            summaryCancelled = false;
        }
        manager.notify(tag, NEWS_ID, news.build());
    }

    private boolean shows(int id, String exceptTag) {
        for (StatusBarNotification shown : manager.getActiveNotifications()) {
            if (shown.getId() == id && !exceptTag.equals(shown.getTag())) {
                return true;
            }
        }
        return false;
    }

    void remove(String tag) {
        manager.cancel(tag, NEWS_ID);
        if (!shows(NEWS_ID, tag)) {
            manager.cancel(NEWS, SUMMARY_ID);
            summaryCancelled = true;
        }
    }
}
