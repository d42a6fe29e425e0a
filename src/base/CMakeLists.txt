find_package(fmt REQUIRED GLOBAL)
find_package(tl-expected REQUIRED GLOBAL)
add_kestrel_module(base fmt::fmt tl::expected)
