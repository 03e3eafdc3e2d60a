package android.content;

import android.net.Uri;

public final class Intent {
    public static final String ACTION_SEND = "send", EXTRA_TEXT = "text";
    public static final int FLAG_ACTIVITY_NEW_TASK = 1;

    public final String action;

    public Intent(String action, Uri... data) { this.action = action; }
    public Intent(Object context, Class<?> target) { this(target.getName()); }
    public static Intent createChooser(Intent target, String title) { return target; }
    public Intent addFlags(int flags) { return this; }
    public Intent setType(String type) { return this; }
    public Intent putExtra(String name, String value) { return this; }
}
