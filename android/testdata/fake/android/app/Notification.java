package android.app;

import android.content.Context;

public final class Notification {
    public static final String CATEGORY_ALARM = "alarm";
    public static final int GROUP_ALERT_CHILDREN = 2;

    String channel, title, category, group;
    boolean summary;
    int groupAlert;

    public static final class BigTextStyle {
        public BigTextStyle bigText(String text) { return this; }
    }

    public static final class Builder {
        private final Notification made = new Notification();

        public Builder(Context context, String channel) { made.channel = channel; }
        public Builder setContentTitle(String title) { made.title = title; return this; }
        public Builder setCategory(String category) { made.category = category; return this; }
        public Builder setGroup(String group) { made.group = group; return this; }
        public Builder setGroupSummary(boolean summary) { made.summary = summary; return this; }
        public Builder setGroupAlertBehavior(int who) { made.groupAlert = who; return this; }
        public Builder setSmallIcon(Enum<?> icon) { return this; }
        public Builder setContentText(String text) { return this; }
        public Builder setStyle(BigTextStyle style) { return this; }
        public Builder setContentIntent(PendingIntent intent) { return this; }
        public Builder setOngoing(boolean ongoing) { return this; }
        public Builder setShowWhen(boolean show) { return this; }
        public Builder setOnlyAlertOnce(boolean once) { return this; }
        public Notification build() { return made; }
    }
}
