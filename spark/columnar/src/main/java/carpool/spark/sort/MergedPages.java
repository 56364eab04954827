package carpool.spark.sort;

import java.util.ArrayList;
import java.util.List;

/**
 * Merges sorted inputs. Of equal rows, those of the earlier input come first.
 *
 * <p>It holds one page of each input. In each step it finds the page that ends first, takes from
 * every page the rows up to that end, and sorts them. So rows are moved a column at a time, and
 * only a few of each step are compared.
 */
public final class MergedPages implements PageSource {
  private static final class Head {
    final PageSource source;
    Page page;
    int position;

    Head(PageSource source) {
      this.source = source;
    }

    /** Returns false if the input has no rows left. */
    boolean refill() {
      if (page == null || position == page.size) {
        page = source.next();
        position = 0;
      }
      return page != null;
    }
  }

  private final List<Head> heads = new ArrayList<>();
  private final ColumnOrder order;
  private final PageBuffer step;
  private PageSource merged = EMPTY;

  public MergedPages(List<? extends PageSource> inputs, ColumnOrder order) {
    inputs.forEach(input -> heads.add(new Head(input)));
    this.order = order;
    step = new PageBuffer(order.schema());
  }

  @Override
  public Page next() {
    Page page = merged.next();
    if (page != null) {
      return page;
    }
    heads.removeIf(head -> !head.refill());
    if (heads.isEmpty()) {
      return null;
    }
    Head first = headThatEndsFirst();
    if (heads.size() == 1 && first.position == 0) {
      first.position = first.page.size;
      return first.page;
    }
    // The next page of `first` may have more rows like its last, so later inputs keep theirs.
    boolean isLater = false;
    for (Head head : heads) {
      int end =
          head == first
              ? first.page.size
              : order.firstAfter(
                  head.page, head.position, first.page, first.page.size - 1, isLater);
      if (end > head.position) {
        step.add(head.page, head.position, end);
        head.position = end;
      }
      isLater |= head == first;
    }
    merged = step.sorted(order);
    return merged.next();
  }

  private Head headThatEndsFirst() {
    Head first = heads.get(0);
    for (Head head : heads.subList(1, heads.size())) {
      if (order.compare(head.page, head.page.size - 1, first.page, first.page.size - 1) < 0) {
        first = head;
      }
    }
    return first;
  }
}
