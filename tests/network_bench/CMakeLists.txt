# A measurement, not a test: see journal/design/foreground-speed.md.
add_executable(network_bench EXCLUDE_FROM_ALL main.cc)
target_link_libraries(network_bench uw_bench)
