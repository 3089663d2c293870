# KB1283: a window with a range in months had wrong totals

An independent, model-run check of 0.6.0 found it. With an invoice every hour, about a hundred totals in six months were wrong.

A window's edges only go forward. But adding a month clamps the day and keeps the time, so the true edge goes back by up to a day on the 29th, 30th and 31st.

Among the days up to the 28th the edge does only go forward, and so it does among the days of each later number. So such a function now has four windows, and each document asks the one for its day. That takes up to four times
the work and memory, and stays linear. Rebuilding the accumulator at each retreat was rejected: a window without a lower bound would have to keep every row, and read them all again several times a year.
`test_a_window_of_months_is_right_at_the_ends_of_months` compares six ranges in three units with the arithmetic.
