// A node ends by _exit, which would not write the counts. This is linked in from outside, because the
// profile fits a crate only if its source is the same in both builds.
int __llvm_profile_write_file(void);
void __real__exit(int status);

void __wrap__exit(int status) {
    __llvm_profile_write_file();
    __real__exit(status);
}
