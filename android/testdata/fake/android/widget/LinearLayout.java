package android.widget;

import android.view.View;
import java.util.ArrayList;
import java.util.List;

public final class LinearLayout extends View {
    public record LayoutParams(int width, int height, float weight) {
        public static final int MATCH_PARENT = -1;
    }

    public static final int VERTICAL = 1;

    public final List<View> children = new ArrayList<>();

    public LinearLayout(Object context) { }
    public void setOrientation(int orientation) { }
    public void addView(View child, LayoutParams... layout) { child.wasAttached = children.add(child); }
    public void removeView(View child) { children.remove(child); }
}
