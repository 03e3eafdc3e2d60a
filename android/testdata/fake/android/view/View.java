package android.view;

import java.util.ArrayList;
import java.util.List;

public class View {
    public interface OnClickListener {
        void onClick(View view);
    }

    public static final int VISIBLE = 0, GONE = 8;

    public final List<Runnable> delayed = new ArrayList<>();
    public int visibility;
    public boolean wasAttached;
    private OnClickListener listener;

    public void postDelayed(Runnable work, long millis) { delayed.add(work); }
    public void setOnClickListener(OnClickListener given) { listener = given; }
    public void performClick() { listener.onClick(this); }
    public void setPadding(int left, int top, int right, int bottom) { }
    public void setFitsSystemWindows(boolean fits) { }
    public void setVisibility(int given) { visibility = given; }
    public void setBackgroundColor(int color) { }
}
